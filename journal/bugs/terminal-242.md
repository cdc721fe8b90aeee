# terminal-242: a workstation's detached job wrote its output to another machine's /tmp

`vp run --detach --output /tmp/log` on a workstation emptied the artist's file, and appended to a node's. `vp logs` then printed nothing, with status 0. With `--output /dev/stdout` the output went nowhere.

**Found by** an independent test of the clients.

A node refuses a job from another machine whose directory or arguments are that machine's own, but was not told of the output. The question that precedes each start now names it, and the client empties the file only after a node has agreed. The client itself refuses a name for one of its own descriptors.

Test: `workstation-gets-the-log-that-it-names`. The request `may run` has two new fields.
