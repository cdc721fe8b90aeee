# membership-13: after a change of the secret, a running `vp run` could not survive its node

A client is given a ticket when it connects, for use if its node dies. It was never renewed, so it was void after a change of the secret, or after a week.

**Found by** an independent review of version 0.2.0 (f0d7619).

A node now sends a fresh ticket, with the members' addresses, to each local client that it gave one: at each reload, and every hour. A client that came with a ticket gets none, so a ticket still cannot fetch its successor.
The case is `client-finds-another-node-after-the-secret-has-changed`; the hourly renewal has no test. The client protocol has a new item, which older clients ignore.
