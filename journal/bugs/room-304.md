# room-304: a job was run again on a node that takes no work

When the render nodes were stopped under a detached `--retry` job, an artist's workstation had the last seat, and ran the next attempt itself.

**Found by** an independent test of the operator's tools.

The rerun now stays owed while neither the first coordinator nor any other node is open to work. If the last such node goes in the moment after that, the attempt ends with 126, as a new job would.
The case is `retried-job-never-runs-on-a-workstation`.
