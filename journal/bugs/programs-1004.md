# programs-1004: under `need`, `dd` from `/dev/zero` came out short

The device had become a stream, whose reads give 64 KiB at most.

**Found by** an independent test of real programs.

The cause is that of [programs-1003](programs-1003.md). A stream now keeps the name of a device that has no state, and a real program on another node opens it anew, as after a move. So does one for which `vsh` opened it.
The case is `need-reads-whole-blocks-from-an-inherited-device`. It costs a field in two of the agent's messages.
