# security-105: a ticket that was asked for after a reload could still be of the old secret, if the daemon was busy

This is the rest of [promises-2](promises-2.md).

**Found by** a test that failed now and then.

**How it showed.** `ticket-fetched-right-after-a-reload-outlives-the-old-secret` failed once on a loaded machine: after the third step `vp run` gave 75, since the node did not know the ticket.

**Cause.** A daemon held tickets back only from when its loop had turned to the SIGHUP. If it had not run meanwhile, the loop found the signal and the later client waiting together, and served the client first.

**Fix.** The signal's handler itself marks the reload as under way. It runs before the loop does anything more.

**Shown by** `ticket-waits-for-a-reload-that-has-yet-to-begin`, which stops the daemon until both are waiting.

**Cost.** None.
