# operator-1012: `vp usage` gave 0 for lost attempts, once their job was unlisted

A power cut lost four running frames. A day later `vp usage` left them out, and only warned.

**Found by** an independent test of the operator's tools.

**Cause.** A job whose end was never written was only a possible gap, which did not affect the status.

**Fix.** It gives status 1, unless the job's record is still there, has exact counts, and counts no more attempts than the files have.

**Test.** `usage-fails-for-attempts-lost-in-a-power-cut-after-the-job-is-unlisted`.
