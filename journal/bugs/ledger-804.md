# ledger-804: one frame stuck on NFS kept a crashed node from restarting

A killed frame with unwritten data for a silent server cannot exit. systemd waited for it for twice `TimeoutStopSec`, 180 s. With `Delegate=memory` each start then failed with `219/CGROUP`,
since the old cgroup still shared out its controller, and so could take no process.

**Mended.** The service has `KillMode=process`, and `vpd-clean-up` runs after the daemon. It takes the controller back, and kills what is left without waiting for it.
No obituary is sent while a program's exit hangs, so the death is reported when the new daemon joins or the lease ends. In the emulated guest, with a lease of 20 s, two runs took 9 and 22 s. The case is `crash-with-cgroup` in `tests/debian`.
