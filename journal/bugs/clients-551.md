# clients-551: long writes to the client's file were torn

With `vp run shot >results`, records of over 4,096 bytes from frames on several nodes were mixed in the file, with status 0.

**Found by** an independent test of the clients.

**Cause.** The client's stdout is a pipe to the job, and what is written behind to a pipe is cut anywhere beyond `PIPE_BUF`.

**Fix.** Since [clients-262](clients-262.md), a real program's write to that file is one request. The case is `long-lines-reach-the-jobs-redirected-output-whole`.

**Open at 2262ee74.** A request to the client carries 64 KiB at most. A longer write would have to be set aside at the client, as it is at a file's home, which has not been tried.
The case is `very-long-lines-reach-the-jobs-redirected-output-whole`.

**Mended.** All but the first 64 KiB of a write is set aside at the client, which then makes it with one call. [The design](../redirected-files.md) has the rest.
