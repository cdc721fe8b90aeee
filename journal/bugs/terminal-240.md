# terminal-240: closing the terminal of `vp attach` killed a detached job

An artist looked at an overnight render with `vp attach`, and closed the window. The job ended with status 129, and its `--retry` was forbidden.

**Found by** an independent test of the clients.

The client passed every SIGHUP on to its job. For a job that was started detached it now dies of the signal itself, once the job has had the signals that were queued for it. After a Ctrl-C it stays, as before.

Tests: `closing-the-terminal-spares-an-attached-detached-job` and `hang-up-of-a-stopped-attach-leaves-a-detached-job-running`. It costs nothing; `vp kill -s HUP --job` still hangs such a job up.
