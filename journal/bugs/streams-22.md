# streams-22: a retry ran on what was left of its redirections

Also room-4. Each attempt inherited its open files as the last one had left them.

**Found by** an independent review of version 0.2.0 (f0d7619).

`vp run --retry` now puts a stdin that is a file back, and does not retry if the job has read from a pipe. `need --retry` cannot simply do the same, since its
parent may be reading the same list. So each home counts what each node has read or written, and `need` compares the counts before and after an attempt. A file
that a dead node has read is put back. If one has read from a stdin that is no file, or a living node other than its own has read from stdin, there is no retry,
and the job fails. In both commands, a stdout that is a file, does not append and has had nothing but the attempt's output is cut back.

Tests: the cases `retried-need-reads-all-of-its-input`, `retried-job-reads-all-of-its-input`, `retried-need-finds-its-streams-as-they-were` and
`retried-job-does-not-run-on-half-a-pipe`. Cost: a call on each such stream before an attempt, and fewer retries. What an attempt reads from the kernel's own
descriptor, on the node that opened the file, is not counted.
