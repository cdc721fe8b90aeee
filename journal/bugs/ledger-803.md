# ledger-803: the recipe for lost coordinators failed with `cgroup` set

The recipe stops the service, which removes its cgroup, and runs the daemon under another unit. That exited with "is no cgroup with the memory controller".

**Mended.** If the named cgroup does not exist, the daemon uses its own, if that lies beside the named one. The recipe now has `Delegate=memory`. The case is `heir-with-cgroup` in `tests/debian`.
