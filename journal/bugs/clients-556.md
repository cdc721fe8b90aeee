# clients-556: a detached job hung on an `--output` that was a FIFO

Its reader was given the end of the file, and the job then waited for ever to open it.

**Found by** an independent test of the clients.

**Cause.** The client opens and closes the output first, to empty it.

**Fix.** Of a FIFO it asks only whether it may be written.

**Test.** `detached-job-writes-to-a-fifo`.
