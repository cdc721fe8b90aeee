# security-560: `vp events` went on after its ticket was revoked

It went on hearing of every user's jobs and every node, for ever.

**Found by** an independent test of the operator's tools.

**Cause.** A ticket was checked only when a request arrived, and this call never ends.

**Fix.** It is checked before each event too. The case is `revoked-ticket-hears-no-more-events`.
