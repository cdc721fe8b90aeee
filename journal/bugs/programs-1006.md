# programs-1006: a lock folder in `/dev/shm` admits several frames at once

**Open.** **Found by** an independent test of real programs.

Each machine has its own `/dev/shm`, and only a file that is *left* on another machine fails the job. A lock that is made and removed again is noticed by nobody.

A process that is about to make a name there could go to the machine that has it, as a FIFO's opener does. That would cost a round trip for each such file, and would gather on one machine all the frames
that keep a cache there under one name. It was not tried. The case is `frames-take-turns-at-a-lock-in-dev-shm-or-fail-aloud`.
