# ledger-804: one frame stuck on NFS kept a crashed node from restarting

A killed frame with unwritten data for a silent server cannot exit. systemd waited for it for twice `TimeoutStopSec`, 180 s. With `Delegate=memory` each start then failed with `219/CGROUP`,
since the old cgroup still shared out its controller, and so could take no process.

**Mended.** The service has `KillMode=process`, and `vpd-clean-up` runs after the daemon. It takes the controller back, and kills what is left without waiting for it.
No obituary is sent while a program's exit hangs, but the new daemon replaces the old incarnation, which reports the death. The case is `crash-with-cgroup` in `tests/debian`.
