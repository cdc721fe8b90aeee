# operator-6201: a shot that has left its local log behind writes in another machine's file

Found by an independent test of the mend of [operator-5202](operator-5202.md).

If a job's `--output` is on its machine's own disk and its next attempt runs elsewhere, that appends to the other machine's file of the same name. `vp logs` gives 0 without those lines.

**Cause.** `JobService::create` (`daemon/job_service.cc:503`) records the submitting host as `output_host` wherever the attempt opens the path, and no notice tells of the change. The mend of [operator-5202](operator-5202.md) lets such an attempt go elsewhere. By reading, so does that of [operator-4903](operator-4903.md).

**Release.** On 0.3.0 that attempt gives 126 and says why, so the case passes.

**Fix.** [A local place is always the submitting machine's](../local-places.md), so every attempt opens its log there, and waits for that machine.

**Test.** `logs-misses-no-attempt-of-a-shot-that-has-left-its-local-log`.
