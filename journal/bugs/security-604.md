# security-604: one datagram kept another user's `vp run` from exiting

Any user of a machine could send a socket whose close lingers to the socket by which `vp run` shows that it lives. The client then slept in that close after its job had ended.

**Found by** an independent attack with an ordinary account. It is a sibling of [security-11](security-11.md).

**Fix.** That socket is shut down for reading before it gets its name, so it takes no datagram on any kernel.

**Test.** `descriptor-sent-to-a-clients-flag-holds-up-no-client`.
