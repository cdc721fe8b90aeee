# programs-14: a move of a program with many sockets froze the job's agent

With 8,000 socket pairs, the job's other programs on that node stood still for 7 to 9 s. The kernel searches all the machine's sockets to describe one, and the agent asked for each in turn.

**Found by** an independent review of version 0.2.0 (f0d7619).

A program with more than 512 sockets is now refused before any is described, and so stays where it is.

Test: `neighbour-runs-on-while-many-sockets-are-moved`.
