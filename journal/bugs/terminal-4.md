# terminal-4: Keys that went to a foreground group had no way out

With no node answering, no number of Ctrl-Cs left `vp run bash -i`. After `suspend`, no key did anything. Keys for a group were
only queued, and the client never heard that the first process had stopped.

**Found by** an independent review of version 0.2.0 (f0d7619).

The client counts the Ctrl-Cs that are not yet delivered. With no node in reach it explains the first, and leaves with 75 at the
second. A first process that sends itself SIGSTOP is reported to the client, which stops the job and itself if an interactive
shell has the terminal.

`second-ctrl-c-leaves-a-shell-whose-cluster-is-silent` and `keys-still-work-after-a-shell-suspends-itself` show it.

There is a new request from nodes to the client, `FirstGroupStops`.
