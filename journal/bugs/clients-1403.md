# clients-1403: a Python caller under `nohup` does not end at SIGINT while its job runs

**Found by** an independent test of the mends to the clients.

**Cause.** The mend of [clients-1208](clients-1208.md). It hangs `vp` up and waits, and `vp` has inherited an ignored SIGHUP.

**Fix.** Only `Cluster.run` waits for `vp`. If SIGHUP is ignored it sends SIGTERM, but only after the grace, since a `vp` that had the Ctrl-C too would take that to mean SIGKILL.

**Tests.** `python-caller-under-nohup-ends-at-sigint`, and `python-caller-under-nohup-ends-its-job-at-sigint`.
