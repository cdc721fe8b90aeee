# clients-3015: a default need replaces its program's argv[0]

Found by an independent test of the clients.

A default need replaces its program's `argv[0]` with the path, so `exec -a xzcat xz` compresses.

**Cause.** `under_job_need` puts the path in place of the first word. By reading, so does `execute_elsewhere`.

**Fix.** `hand_over_to_shell` passes the name in `VP_PROGRAM_NAME`, and `program_of` moves it from the environment to `argv[0]`. That serves both callers, and each attempt of a `--retry`. A script gets no name, since the kernel drops it.
An `exec -a` in vsh would have been a new feature, and would have changed the command that `vp ps` and the history show for the need.

**Test.** `default-need-keeps-a-programs-name` and `default-need-hands-on-a-programs-name-and-no-more`.
