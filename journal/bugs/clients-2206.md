# clients-2206: a shutdown of the machine that showed a detached job ended it

**Found by** an independent test of the clients.

**Cause.** systemd ends a login with SIGTERM and then SIGHUP. `vp attach` spared a detached job only the second.

**Fix.** It leaves such a job at either. So `timeout 10 vp attach J` no longer ends it. Ctrl-C does.

**Test.** `detached-job-outlives-the-shutdown-of-a-machine-that-shows-it`, which sends those signals itself.
