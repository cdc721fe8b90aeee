# frames-9004: a frame was done though its picture could not be looked at

The folder of pictures was closed to the user, a wrapper gave 0, and so did the job. A failed `fsync` did the same. A `--log` inside a folder of `-o` passed for the frame's work.

**Found by** an independent test of frames and retries.

**Cause.** An unknown stamp was passed over, a failed sync only cost the receipt, and the log was opened after the first stamps.

**Fix.** Any error fails the run, unless the output is a device, a FIFO or one machine's own. The log and folders' own times are left out of the comparison.

**Cost.** Outputs are synced in a job that keeps no receipts too.

**Tests.** `frame-whose-picture-cannot-be-looked-at-is-not-done`, `frames-log-is-not-taken-for-its-picture`, `Verdict`.
