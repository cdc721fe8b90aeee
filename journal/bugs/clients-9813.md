# clients-9813: the recipe for a power cut named a job that would go on by itself

Found by an independent test of the operator's tools. **Mended.**

**How it showed.** While no node took work, the job had the reason "killed by node failure", and no successor yet.

**Cause.** `vp jobs` gave a reason for any attempt that had ended. `vp top`, `vp web` and the metrics called it ended too.

**Fix.** All of them go by whether the job is settled.

**Cost.** None.

**Test.** `power-cut-recipe-names-no-job-that-will-go-on-by-itself`.
