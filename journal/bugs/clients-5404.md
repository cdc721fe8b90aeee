# clients-5404: a retried need cannot open its FIFO anew for writing

Found by an independent test of the fixes to the clients. **Open.**

Under `need --retry`, `echo token >/dev/fd/3` fails if descriptor 3 reads a named FIFO.

**Cause.** `is_watched` (`src/shell/rewind.cc:39`) has the program given a proxy, and /dev/fd/3 then leads to that and not to the FIFO. `F_SETPIPE_SZ` gives EPERM too, and `fstat` another inode.

**Test.** `retried-need-can-reopen-a-fifo-for-writing`.
