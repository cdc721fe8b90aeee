# faults-5: SIGKILL did not end a real program whose client's node had restarted

A call to the client may be given up only once it is marked as stalled. That happened when the gateway said that the client was silent, or when its node was
down, but not when the node was up and had no client.

**Found by** the promise check, in an independent review of version 0.2.0 (f0d7619).

Calls now stall together with the backlog, once the client has been looked for in vain for about half a second.

Test: the case `sigkill-ends-a-job-whose-clients-node-restarted`. It cost nothing.
