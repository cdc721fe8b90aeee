# core-6004: a hang-up is not seen behind unread input

Found by an independent test of the core.

While the job's stdin or a far pipe has unread bytes, `poll` never reports its hang-up. So a frame that watches for its launcher's end waits for ever.

**Cause.** `Watches::take_answers` (`native/calls/waiting.cc`) hangs the proxy up only when the home answers that a read would give the end of the file.

**Fix.** None yet.

**Test.** `hang-up-is-seen-behind-unread-input`.
