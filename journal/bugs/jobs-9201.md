# jobs-9201: a resumed job did not wait for the job that it comes after

`vp resume sim; vp resume render` began the render at once, which gave 0 with the old simulation. An automatic attempt did not wait either.

**Found by** three independent tests.

**Cause.** `plan_next_attempt` passed `after` on only if the job had not begun.

**Fix.** Every attempt has the prerequisites, and waits for them. One that was once met stays so when its record has gone.

**Cost.** Each later attempt of such a job reads the other's record, and makes one more write. If the other was resumed, failed and has expired since, it counts as met.

**Test.** `resumed-job-waits-for-the-job-that-it-comes-after`, and the plant `resume-forgets-after`.
