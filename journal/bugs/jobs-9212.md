# jobs-9212: an `--after-any` chain lost its order when a queued job was killed

The third job ran beside the first.

**Found by** an independent test of reports.

**Cause.** A job that had never begun counted as ended.

**Fix.** It hands its own prerequisites on, as `--after-any`.

**Cost.** None.

**Test.** `shots-in-an-after-any-chain-stay-in-order-when-one-is-called-off`.
