# core-1200: under `vp run shot >log 2>&1`, a placement killed a node's programs

With no fault, all of a job's programs on one node ended with 137: its agent had "sent a damaged image".

**Found by** an independent test of the core.

**Cause.** The agent remembers which stream each of the client's lent descriptors stands for. The daemon drops all its grants with the job's last program on the node, and the agent lives on.
After `2>&1` the two descriptors are one opening, so a later program that had only stdout's stream was taken to have stderr's old one too.

**Fix.** Each loan names its grantor, and the agent forgets the streams of an earlier one.
To forget them when the agent has no program left would race: a dying copy may outlast the next program's start.

**Test.** `shot-runs-with-both-outputs-in-one-log` and `program-with-both-outputs-in-one-log-survives-its-moves`.
