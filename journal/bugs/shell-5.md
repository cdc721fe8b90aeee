# shell-5: `vp cluster down` deleted the folder of a cluster that went on running

Inside a job or a container the kernel gives no PID for a lock's holder, and that was taken for "not running".

**Found by** an independent review of version 0.2.0 (f0d7619).

A held lock now means running. Whatever would signal a server that is out of sight refuses, `status` says so and fails, and `down` removes the folder
only when no lock is held.

Tests: `cluster-down-from-inside-a-job-leaves-nothing-running` and `cluster-down-in-a-container-leaves-no-cluster-half-removed`.
