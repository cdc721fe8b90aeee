# security-11: descriptors sent to a daemon's socket froze it

Any local user could pass a socket with SO_LINGER to the node's listener or its bell. The daemon dropped the last reference, and slept in that close
until it was declared dead.

**Found by** an independent review of version 0.2.0 (f0d7619).

Both sockets now refuse descriptors. Kernels before 6.16 cannot, so there a timer signals the thread every 100 µs while it reads or closes another
user's socket or the bell, and a signal ends a lingering close. The watcher closes strangers' connections in the same way. A thread for closing was
not chosen, since an attacker could hold it while descriptors piled up.

Tests: `descriptors-sent-to-a-nodes-socket-kill-no-node`, `descriptors-sent-to-a-nodes-bell-kill-no-node`, and their twins whose names end in
`on-an-older-kernel`, which switch the option off with a filter. No older kernel itself was run.

On such a kernel it costs three more system calls for each read from another user's client, and four for each ring of the bell.
