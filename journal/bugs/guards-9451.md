# guards-9451: a kept frame passed for a login

Under `need --keep`, the holder of a stolen ticket fetched a new one, even after the revocation, and started other jobs.

**Found by** an independent test of the guards between users, and by one of kept frames.

**Cause.** `find_if_in_job` looked for a spawner among the caller's ancestors, and a kept frame has a keeper.

**Fix.** A keeper counts too. A caller that may be in a job which the node lacks, such as a frame whose script is lost, is now taken for one that came by a revoked ticket.

**Cost.** For a user whose tickets have ever been revoked, such a frame starts no job until its script is back.

**Test.** `kept-frame-gets-no-ticket`, `kept-frame-of-a-revoked-ticket-starts-no-other-job`.
