# guards-3708: After a restart, a retried job is held back if its login had a group that the accounts do not list

Found by an independent test of the mend of [operator-3002](operator-3002.md), which brought it.

No account was late. `vp jobs` showed the job as finished with 137, `vp wait` had not returned after 20 s, and `vp resume` refused.

**Cause.** `bring_up_to_date` took any missing group for late, even one that the accounts never gave.

**Fix.** The first coordinator already looks up a job's user as the job begins. It now records which of the job's groups the account lacks, and a later attempt does not wait for those.

**Cost.** A stored field, which is empty for most jobs. A job that is cut short before that note is stored, or that an earlier release began, still waits.

**Test.** `retried-job-with-a-logins-own-group-goes-on-soon-after-a-restart`.
