# core-8: `vp ps --partial` left out healthy nodes in silence, or named the wrong one

A partial listing ends with a glance at every node, and its gaps are those that have not answered. A new view ended the glance and lost that count, so a whole relay's
nodes could be missing and unnamed. The glance now starts again in the new view.

**Found by** an independent review of version 0.2.0 (f0d7619).

A listing of one process always blamed the process's origin. It now names the nodes that have been asked and have not replied, and the origin only if there are none.

The cases are `partial-listing-names-every-gap` and `partial-listing-of-one-process-names-its-node`. A listing that meets a new view may take 0.8 s longer.
