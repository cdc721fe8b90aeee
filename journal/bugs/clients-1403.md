# clients-1403: a Python caller under `nohup` does not end at SIGINT while its job runs

**Found by** an independent test of the mends to the clients.

**Cause,** from reading. The mend of [clients-1208](clients-1208.md). It hangs `vp` up and waits, and `vp` has inherited an ignored SIGHUP.

**Open.** No fix has been tried. It is shown by `python-caller-under-nohup-ends-at-sigint`.
