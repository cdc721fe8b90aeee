# limits-14: a stopped client lost its job when its machine's only daemon died

A client that SIGSTOP has stopped cannot reconnect. With no other node on its machine nobody could tell it from one that had vanished, and its job was hung up after 110 s.

**Found by** an independent review of version 0.2.0 (f0d7619), which staged what was already on record as a limit.

Such a client, and one on a machine with no node, now keeps a second connection to another node. The kernel keeps that alive while the client is stopped. While it is alive, that node tells the first coordinator so every 10 s.

The case is `stopped-client-keeps-its-job-when-its-node-dies`. It costs such a client a thread and a TLS connection.

That left two ways to lose the job. A stopped client could open no further connection if the second node died too, and news every 10 s was too slow for a `client_timeout` under 30 s.

The connection is now kept by a child process, `vp-standby`, which is not stopped with the client ([faults-4](faults-4.md)). It pings its node every 2 s, and finds another if that dies or is silent for 4 s.
The node reports the time of the last ping, at least five times in each `client_timeout`.

The cases are `stopped-client-keeps-its-job-when-its-second-node-dies-too`, which now looks for the connection in the client's children too, and `stopped-client-keeps-its-job-with-a-short-client-timeout`.
The thread has become a process, for whose start and end the client waits.
