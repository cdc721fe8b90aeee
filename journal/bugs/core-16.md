# core-16: a dead process's line followed its death report

A process that moves while the client is silent takes the node's backlog along, with its neighbours' lines. Those were put ahead of word of a death only if the
destination died.

**Found by** an independent review of version 0.2.0 (f0d7619).

The destination now does the same for each node where a carried line was written.

Test: the case `dead-processs-line-does-not-follow-its-death`. It cost nothing.
