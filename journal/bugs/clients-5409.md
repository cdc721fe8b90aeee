# clients-5409: a frame of bash that takes a token from a named FIFO is not retried

Found by an independent test of the fixes to the clients. **Open.**

In bash, after `exec 4<>tokens 3<tokens`, a `need --retry` that takes a token and gives it back is not tried again, and the job fails.

**Cause.** `also_writes_to` (`src/shell/rewind.cc:12`) compares paths, and an opening that a real program made has none.

Now no such need is retried, in any shell, unless `MAKEFLAGS` names the descriptors: a token cannot be told from an item of work ([clients-5407](clients-5407.md)). Use `need -r`.

**Test.** `bash-need-that-takes-a-token-from-a-named-fifo-is-retried`.
