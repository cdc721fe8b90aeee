# operator-2201: an upgrade from 0.3.0 can leave a `--retry` job with status 0 and no frames

That release's daemons were stopped one after another, the frame's first.

**Found by** an independent test of the operator's tools.

**Cause.** [operator-1002](operator-1002.md), in the old daemons.

**Open.** The record that 0.3.0 leaves is the same as that of a job which handled a drain's deadline long before, and published its shot. To run all such jobs again would be [night-1304](night-1304.md), and would take back statuses that have been told.
`vp resume` renders the frames.
