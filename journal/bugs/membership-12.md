# membership-12: a new cluster repeated the old one's job IDs

After `vp cluster down` and `up`, a stopped `vp run` that was continued took over another job, and a new detached job emptied an old `vp-J.out`.
A node's first PID came from the number of the view that admitted it, and views are numbered alike in every cluster.

**Found by** an independent review of version 0.2.0 (f0d7619).

A daemon now adds a random offset, so an ID recurs only by a chance of one in a million for each pair of jobs. Even then `vp-J.out` is appended to and not emptied
([security-7](security-7.md)), and a client that reconnects is refused a job whose record names another ([core-9](core-9.md)).

The cases are `stopped-client-does-not-take-a-new-clusters-job` and `output-of-an-earlier-job-is-not-overwritten`. It costs nothing.
