# limits-4: a retried kill was delivered twice (also K9)

The mark that makes a repeat harmless expired after nine to ten minutes, so a `vp kill` repeated later under the same `--request-id` ran the trap again.

The marks of clients' calls now last as long as their process, group, session or job. Those of processes' own calls, which are never repeated so late, expire as before.
The case is `kill-retried-much-later-is-not-delivered-twice`, which takes 11 minutes. `tests/client/late_repeat_test.cc` does it on a simulated clock, for a process, a group and a job.
A target that has had many kills carries up to 4,096 more marks when it moves.

**Still open.** A target keeps only the latest 4,096 marks that are over nine minutes old, so a repeat that comes after more kills than that is delivered again. An ID is any text, so remembering
all of them has no bound, and refusing new kills instead would fail calls with no fault. A repeat that names a number which has since been reused reaches its new owner.
