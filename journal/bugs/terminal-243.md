# terminal-243: `vp run --retry` did not run a job again once its machine's only node had died

It said "running the job again", and ended with 75. On a farm with one node a machine that is the usual case, since the first process starts on the client's node.

**Found by** an independent test of the clients.

Each attempt has a connection of its own, which began without the ticket and the addresses that a node had given the last. They are now handed on.

Test: `job-is-run-again-when-its-clients-only-node-dies`. It costs nothing. The new attempt is started as from a workstation, and so is refused if it names something of the client's machine's own.
