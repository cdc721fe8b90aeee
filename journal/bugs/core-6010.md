# core-6010: a packet pipe merges its records between nodes

Found by an independent test of the core.

A pipe that was made with `O_DIRECT` merges its records once its writer or reader is on another node. The move is not refused, and nothing is said.

**Cause.** A stream has no packet mode, and `native/move/capture_descriptors.cc` does not look for that flag on a shared pipe. It refuses only a private one that holds packets.

**Fix.** A move, `need` or `vsh` refuses to make a stream of a pipe that has `O_DIRECT`, or of any pipe once the program or an ancestor has made one so.

**Test.** `packet-pipe-keeps-its-records-apart-between-nodes`.
