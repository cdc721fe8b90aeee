# terminal-244: the Python client changed a job's output

`Cluster.run` and `Cluster.logs` turned each CR and CRLF into LF, which changes a PNG's header. `Cluster.events` did not pass on that events had been missed.

**Found by** an independent test of the clients.

They had `subprocess` decode the output, which also translates line endings. They now decode it themselves, so `os.fsencode` gives the job's bytes. `events` raises a `RuntimeWarning` for each of `vp`'s warnings, ahead of the next event.

Tests: `test_output_keeps_its_bytes` and `test_missed_events_are_told_of` in `tests/e2e/test_python_client.py`. It costs nothing.
