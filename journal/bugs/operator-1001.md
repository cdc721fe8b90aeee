# operator-1001: a daemon that started before scratch was mounted had its own /tmp for good

Found by an independent test of the operation of 0.3.0.

Eight frames each wrote a file in `/tmp`, and their script found six, with status 0.

**Cause.** The daemon made its `/tmp` in the bare mount point, and nothing compared one node's with another's. A node with no `scratch` took work beside those with one, too.

**Fix.** A node joins with a digest of the inodes of its `/tmp` and `/var/tmp`, and of its own disk if they are on that. `Charter::admit` lets it take work only if no working member has another.
It starts again when something is mounted over its `scratch`, or when its folder has become the farm's. A working node gives way to a greater number of machines, since the first to join may be the wrong one.

A random mark in a file under `scratch` was rejected. Any user may take a name there first, and the operator's cleaner may remove it.
Two file servers that give both folders the same numbers are still taken for one.

**Tests.** `farm-has-one-tmp-though-a-machine-mounts-scratch-late` and `farm-has-one-tmp-while-its-machines-get-another-scratch`.

**Cost.** Eight bytes in each member's record, as a new field. A node that gives way drains, and ends the jobs that no other node can take.
