# clients-9004: a failed attempt's bytes stay in the client's file, with status 0

**Found by** an independent test of what the journal admits. It is the silent form of [clients-3007](clients-3007.md).

Under `vp run shot >file`, several needs write side by side, and one fails and is retried. Its row is in the file twice, and the job gives 0.

**Cause,** by reading. Beside other needs the file is taken for a log, so the check that fails a lone need is left out.

**Open,** with no attempt yet. Writes would have to be counted by attempt. The case is `retried-frame-beside-others-leaves-no-half-record-in-the-clients-file`.
