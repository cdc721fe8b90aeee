# clients-3017: a shot can count more frames done than it has

Found by an independent test of the clients.

If a job's origin restarted and a coordinator then stalled until its verdict, a shot of 48 frames could show 60 done, with `exact` false. `vp frames` then said that attempts were missing from a whole history.

**Cause.** A report has a node's whole tally, but only the outcomes that are new. A new coordinator is sent all the outcomes, and a restarted origin was not. When that origin took the dead node's seat, it checked the parents' notes against too few outcomes, and added the rest as attempts that nobody had reported.

**Fix.** A node's first report to a restarted origin is whole.

**Wrong guess.** That `Summary::apply_to` counted one node as both living and departed. A trace of each save showed a right total, and a correction of 24 for a share of 12.

**Test.** `job-counts-no-more-frames-done-than-it-has`.

**Cost.** One longer report from each of a job's nodes after its origin has restarted.
