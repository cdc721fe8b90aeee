# room-5: a stalled file server got a frame killed for memory that it did not use

A frame under `-m 100M` had mapped 200 MiB of a file, and was killed during a stall in `munmap`.

**Found by** an independent review of version 0.2.0 (f0d7619).

Weighing needs the lock of the program's memory map, which the stalled call held. After 2 s the resident size was taken instead, and that includes the pages of files.

A program that cannot be weighed now adds nothing to the sum. It is ended only if its own anonymous memory, which can be read without that lock, is above the limit.

The case is `stalled-file-server-kills-no-frame-for-memory`.

During such a stall, several programs of one need can together be above its limit.
