# programs-241: `sendfile` and `splice` fail on a stream of the cluster

**Found by** a review of the differences from Linux that the documents admitted.

**Still open.** Such a descriptor is a proxy, whose bytes must go through the agent, so the trap refuses it. The failure is loud, and most programs then read and write.
The agent would have to read the source itself, and keep its offset in step with a write that a stop or a move may set aside. That would also put every `cat` and `cp` that now falls back on a new path. No fix was built.
`program-can-sendfile-to-the-jobs-output` shows it.

A user sees: `sendfile` and `splice` give `EINVAL` on the job's own streams and on another node's pipes, so a program that does not fall back on `write` fails.
