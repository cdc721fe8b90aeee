# clients-409: a job does not ignore the signals that its caller ignores

Under `nohup vp run`, the job dies of a SIGHUP that one of its processes sends. `vp` itself relays no signal that it ignores, so a closing terminal does no harm.

**Found by** an independent test of the clients.

**Cause.** `client::Launch` carries no dispositions, and a job begins with the default for every signal.

**Still open.** No fix has been tried. SIGINT and SIGQUIT need care, since a `vp run` that was started with `&` ignores them and must still be able to end its job.

`job-ignores-the-signals-that-its-caller-ignores` shows it, and is expected to fail.
