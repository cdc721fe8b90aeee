# guards-3708: After a restart, a retried job is held back if its login had a group that the accounts do not list

Found by an independent test of the mend of [operator-3002](operator-3002.md), which brought it.

No account was late. `vp jobs` showed the job as finished with 137, `vp wait` had not returned after 20 s, and `vp resume` refused.

**Cause.** `bring_up_to_date` (src/daemon/present_rights.cc:94) takes any missing group for late, even one that the accounts never gave.

**Open.** The mend stays, since without it a late server of accounts ended the job.

**Test.** `retried-job-with-a-logins-own-group-goes-on-soon-after-a-restart`.
