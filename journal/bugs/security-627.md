# security-627: a flood of `census` calls killed the called node

A user with 12,000 jobs asked for a census 16 times on each of 1,900 connections. The daemon ran out of its 2 GiB, and other users' processes died with it.

**Found by** an independent test of the operator's tools.

**Cause.** One event answers all the calls that wait, each with a line for every job, before any user's memory is looked at.

**Fix.** One user may have 64 such calls open on a node. A further one fails with status 75.

**Test.** `many-censuses-kill-no-node`.
