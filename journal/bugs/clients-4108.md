# clients-4108: `VP_RESUME` is inherited

Found by an independent test of the clients. **Open.**

Inside a need that has been evicted or lost, a `need -o` without `--retry` finds `VP_RESUME=1`, and so can go on from an old picture. So does a new job that is started there.

**Cause.** Only an attempt of `need --retry` or `--evict` has the variable reset. Any other need, and a new job, keeps what it inherits.

**Fix.** A need with `-o` sets an inherited `VP_RESUME` to 0, before it decides for itself. Other commands inherit it as before, since they are part of the outer need's work.

**Tests.** `inner-need-does-not-resume-from-an-old-picture` and `job-that-a-resumed-frame-starts-is-not-told-to-resume`.
