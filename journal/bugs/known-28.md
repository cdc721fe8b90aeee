# known-28: three things that are not defended between users

**Open.** The jobs of a revoked ticket run on and can start others; a local user can keep a stopped node from starting; and in root's job, a file server may count the writes of a program that has dropped root as root's.
The cases `job-of-a-revoked-ticket-starts-no-other-job` and `node-starts-though-a-user-has-tried-to-take-its-port` ask for the right result, and are expected to fail.

**Found by** the authors, who recorded them in SECURITY.md.

**Cause.** A revocation ends no job, and nothing reserves a stopped node's port. The writes that count as root's are what [core-90](core-90.md) left. They have no case, which would need a real file server with quotas.
