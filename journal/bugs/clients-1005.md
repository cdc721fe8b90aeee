# clients-1005: after a power cut, `vp failures` gave an empty list and status 0

Four frames failed while the history's disk was full, and every daemon was killed as the job ended.

**Found by** an independent test of the clients.

**Cause.** That of [clients-1004](clients-1004.md): the record counted no attempt, so none seemed to be missing.

**Fix.** The same. `vp usage` also names such a job, though its record may count no attempt.

**Test.** `failures-after-a-power-cut-are-whole-or-status-1`.
