# clients-409: a job does not ignore the signals that its caller ignores

Under `nohup vp run`, the job dies of a SIGHUP that one of its processes sends. `vp` itself relays no signal that it ignores, so a closing terminal does no harm.

**Found by** an independent test of the clients.

**Cause.** `client::Launch` carried no dispositions, and a job began with the default for every signal.

**Fix.** The client names the signals that it ignores in an entry of the job's environment, which the node removes, and the first process begins with those ignored.
SIGINT, SIGQUIT, the stops, SIGPIPE and SIGCHLD are left out. Shells and launchers ignore those without being asked, and the contract says what the keys and a closed pipe do to a job.

**Test.** `job-ignores-the-signals-that-its-caller-ignores`.

**Cost.** As on Linux, a script under `nohup` cannot trap SIGHUP. If its client vanishes, it is killed when the grace is over.
