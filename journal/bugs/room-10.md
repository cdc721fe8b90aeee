# room-10: a program whose first thread had ended had no memory limit

After `pthread_exit` in `main`, a program held 600 MiB under `-m 100M`.

**Found by** an independent review of version 0.2.0 (f0d7619).

`/proc` shows no memory for a first thread that has ended. The meter now reads a living thread's entry.

The case is `memory-limit-holds-after-the-first-thread-has-ended`. Each look costs one more file of `/proc`.
