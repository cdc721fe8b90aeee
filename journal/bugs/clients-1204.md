# clients-1204: Ctrl-C in `vp attach` left a later attempt's workers running

If the job was run again while `vp attach` was cut off, a Ctrl-C gave the prompt back, and the `&` workers ran on.

**Found by** an independent test of the clients.

**Cause.** The successor got a bare SIGINT: no SIGTERM for background commands, no grace and no SIGKILL. Mending that was not enough: `vp` could also hear of the lost attempt's end, and leave, before its request had arrived.

**Fix.** Each later attempt is interrupted just as the one that was named, and `vp` stays until its request is answered.

**Test.** `ctrl-c-in-attach-stops-a-job-that-was-run-again-meanwhile`.

**Also mended.** `vp attach` gave the lost attempt's status, and did not wait for the later one. It now waits, until another Ctrl-C, and gives that one's: `interrupted-attach-waits-for-the-later-attempt`.
