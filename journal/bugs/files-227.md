# files-227: a program could not lock or map a file whose home had come to its own node

A frame opened a log, and was moved. The node that it had left died, and its own inherited the file. Its `F_OFD_SETLKW` then gave `ENOLCK`. After a drain, `mmap` failed in the same way.

**Found by** the promise check, in seeds 810102 and 810111.

**Cause.** For such a call a program with a proxy is moved to the file's home, where it starts again with the real descriptor. One that was there already was refused.

**Fix.** The daemon lends the descriptor, once the home is serving, and the agent puts it in place of the program's proxies. For a log that is locked away from its keeper, the program's appends are trapped first.

**Tests.** `log-can-be-locked-on-the-node-that-has-inherited-it`, `file-can-be-mapped-on-the-node-that-it-has-come-to` and `record-lock-through-a-log-under-flock-loses-no-line`.

**Cost.** The agent's question and its answer have more fields. A program with a seccomp filter of its own is still refused, since that filter might punish the calls of the exchange.
