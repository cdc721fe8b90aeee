# fixes-10002: a job that an operator resumed by ticket passes for one with a revoked ticket

Found by an independent test of the fixes.

**Promise.** Only a job that came by a revoked ticket is kept from starting others (SECURITY.md).

**How it shows.** An artist's tickets were revoked once. An operator resumes her shot from a workstation, with a good ticket. The shot's own `vp run` is refused: "job J came by a ticket that has been revoked". By reading, all her other jobs on the nodes that it reaches are refused too, and a revocation of the operator's tickets does not bar it if she has had none.

**Cause.** `resume_ended` stores the stamp of the resumer's ticket, and `objection_of_revocation` compares it with the latest revocation of the job's user. Stamps of two users have nothing in common.

**Fix.** A job that another user resumes by a ticket gets its own user's present stamp. [guards-9457](guards-9457.md) had caused this.

**What is left.** To revoke the operator's tickets does not keep such a job from starting others. To revoke its user's does.

**Test.** `shot-that-a-wrangler-resumed-by-ticket-can-submit-jobs`.
