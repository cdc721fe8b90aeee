# files-1005: a full disk's error was swallowed when a program set O_APPEND

Found by an independent test of the shared files of 0.3.0.

A frame wrote a line to a full file server, set `O_APPEND`, and checked every call. None failed.

**Cause.** The agent flushed the program's own opening, and dropped the error, which the kernel gives only once. To put a proxy in a descriptor's place dropped it too, in `dup3`.

**Fix.** `send_earlier_writes` comes before both, and its error fails the job.

**Test.** `program-that-begins-to-append-hears-of-a-full-disk`.
