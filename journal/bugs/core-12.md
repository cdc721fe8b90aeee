# core-12: `kill -KILL PID` did not end a process that waited for a silent client

A SIGKILL that was addressed to a dying process took another path than one to its group, and did not record that it had come. Both now go through
`Exits::on_sigkill`.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: the case `sigkill-ends-a-process-whose-client-is-stopped`. It cost nothing.
