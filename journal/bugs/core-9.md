# core-9: an old client took its job back from `vp attach`, and killed it (also faults-7)

A reconnection was the same request as a takeover. So a client that had been stopped, or cut off, while its user attached elsewhere threw the new client out on its return. The SIGHUP of its closing terminal then ended the job.

**Found by** an independent review of version 0.2.0 (f0d7619).

Once the record has named a client, it reconnects with a new request, `resume`, which is refused if the record names another. The refusal ends the connection, and so does a takeover, so the signals that
follow are not served. They wait for the decision for 1 s at most, since Ctrl-C must not depend on the ledger; after that they are delivered.

The cases are `closing-the-old-terminal-spares-an-attached-job` and `attached-client-keeps-the-job-when-the-old-one-returns`. A Ctrl-C that meets a reconnection now waits for one question to the coordinators.

A client that had lost its job but still had output for a slow reader went on relaying SIGTSTP and SIGQUIT, over a new connection. It now keeps every signal to itself.
The case is `old-client-with-a-slow-reader-spares-an-attached-job`.
