# operator-1212: `vp cluster down` missed a daemon that had started itself again

Found by an independent test of the operator's tools.

It gave 0, and left the daemon running.

**Cause.** The lock by which `vp cluster` finds a daemon was closed when that executed itself.

**Fix.** The daemon passes on the descriptors that it inherited.

**Tests.** `cluster-down-stops-a-daemon-whose-scratch-came-late`.

**Cost.** None.
