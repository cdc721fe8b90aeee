# terminal-70: a client that is killed after its machine's only node has died is not missed at once

A stopped client's node dies, and the client is then killed before it has found another. Its job is hung up only after `client_timeout`, or after a day if Ctrl-Z had stopped it, unless a node of that machine comes back.

**Still open.** The client's `vp-standby` ends with it, but the node that sees that connection close cannot tell it from a reset, and to guess would lose jobs ([faults-4](faults-4.md)).
The child would have to outlive the client and say that it has gone. That has not been tried. The case is `job-is-hung-up-when-a-client-without-a-node-is-killed`.

A user sees: if a stopped client is killed after its machine's only daemon has died, its job lives on for two minutes, or for a day after Ctrl-Z.
