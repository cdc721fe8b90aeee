# files-1311: a paused node can overwrite others' lines in a log

A paused node can overwrite others' lines in a log, if one process set `O_APPEND` and another writes.

**Found by** an independent test of the mends to shared files.

**Cause,** from reading. Only the caller of F_SETFL is trapped (`logs.cc:285`).

**Open.** No fix has been tried. It is shown by `healthy-jobs-lines-outlast-a-paused-node-whose-child-set-o-append`.
