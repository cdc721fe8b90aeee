# limits-11: a spawner that was stopped twice stayed stopped

**How it showed.** After a burst of SIGSTOPs, no program started on that node.

**Found by** an independent review of version 0.2.0 (f0d7619), which staged what was already on record as a limit.

**Cause.** The timer that continues the spawner rang once, and only the running spawner set it again.

**Fix.** The daemon also continues its spawner at each renewal of the lease.

**What failed.** Giving the timer an interval. The kernel sets such a timer again only when its signal is taken, and SIGSTOP discards a pending SIGCONT.

**Test.** `stopped-spawner-comes-back-by-itself`.

**Cost.** One more descriptor and two signals a second for a node that has a spawner. A spawner that is stopped twice while its daemon is stopped too still waits for the daemon.
