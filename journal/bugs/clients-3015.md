# clients-3015: a default need replaces its program's argv[0]

Found by an independent test of the clients. **Open.**

A default need replaces its program's `argv[0]` with the path, so `exec -a xzcat xz` compresses.

**Cause.** `under_job_need` puts the path in place of the first word. By reading, so does `execute_elsewhere`.

**Test.** `default-need-keeps-a-programs-name`.
