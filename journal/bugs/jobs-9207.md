# jobs-9207: a job with repeated output had two statuses

`vp run --retry 1 shot >list` gave 1, while `vp wait` gave 0 and an `--after` job published the list.

**Found by** an independent test of the core.

**Cause.** The client changed only its own status, after the record had ended.

**Fix.** Such an attempt's record says that a check is due. Its status is not final until the client has reported, or is given up, which gives 1.

**Cost.** One write, for an attempt whose stdout holds an earlier one's output.

**Test.** `job-that-fails-for-repeated-output-has-one-status`.
