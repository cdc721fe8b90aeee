# moves-2: a move dropped a System V semaphore, or a lock that a mapping kept

The end of the original undid its `SEM_UNDO` operations, and released a `flock` whose descriptor had been closed after `mmap`. A second process then got the lock.

**Found by** an independent review of version 0.2.0 (f0d7619).

`semop` and `semtimedop` are now trapped, and a process that has used `SEM_UNDO` stays on its node; its children do not. The agent remembers the files on which the job has taken an open file's lock on its node, and a program that maps one of them stays.

Tests: `semaphore-stays-held-through-a-move` and `lock-on-a-mapped-file-survives-a-move`. Each semaphore operation costs a trap. A program stays even if the lock has been given up since.
