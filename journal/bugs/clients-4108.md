# clients-4108: `VP_RESUME` is inherited

Found by an independent test of the clients. **Open.**

Inside a need that has been evicted or lost, a `need -o` without `--retry` finds `VP_RESUME=1`, and so can go on from an old picture. So does a new job that is started there.

**Cause.** Only an attempt of `need --retry` or `--evict` has the variable reset. Any other need, and a new job, keeps what it inherits.

**Test.** `inner-need-does-not-resume-from-an-old-picture`, `job-that-a-resumed-frame-starts-is-not-told-to-resume`.
