# core-306: a failed `vp cluster up` killed frames of a running farm

A machine's nodes joined the farm and took work while its etcd member was still catching up. When that took too long, `vp cluster up` killed them all.

**Found by** an independent test of the operator's tools.

In a farm's folder it now stops nothing once a node is running, and says so. The case is `cluster-up-that-fails-kills-no-frame-of-a-running-farm`. An operator who wants to begin afresh must run `vp cluster down --keep` first.
