# core-303: one node's refusal ended a client's search

One node of another release, or with its clock a month ahead, made a share of the workstations' commands fail with status 1, and cost running jobs their clients when those changed node.

**Found by** an independent test of the operator's tools.

The search ended at the first final refusal. It now tries every node, and is refused only if more of them have said no than are silent or not ready. The case is `ticket-works-though-one-nodes-clock-is-ahead`.
The cost is that a ticket that really is void is offered to every node before `vp` says so.
