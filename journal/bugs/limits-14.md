# limits-14: a stopped client lost its job when its machine's only daemon died

A client that SIGSTOP has stopped cannot reconnect. With no other node on its machine nobody could tell it from one that had vanished, and its job was hung up after 110 s.

Such a client, and one on a machine with no node, now keeps a second connection to another node. The kernel keeps that alive while the client is stopped. While it is alive, that node tells the first coordinator so every 10 s.

The case is `stopped-client-keeps-its-job-when-its-node-dies`. It costs such a client a thread and a TLS connection.

**Still open.** If the second node dies too while the client is stopped, the job is hung up as before. The same holds if `client_timeout` is under 30 s.

The case for that is `stopped-client-keeps-its-job-when-its-second-node-dies-too`. A stopped client can open no further connection, so the cluster has no witness left, and
a client whose machine is silent must be given up within 120 s.

A user sees: a client that SIGSTOP has stopped loses its job after two minutes if its machine has no daemon left and the second node to which it is connected has failed too.
