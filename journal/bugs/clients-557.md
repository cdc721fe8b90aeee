# clients-557: Python's `events()` told of missed events only with the next one

A watcher that waited for the very event that it had missed was never told. Also, an argument of type `bytes` was passed as `b'x'`, and a relative `folder` was not found by a job with `cwd`.

**Found by** an independent test of the clients.

**Cause.** Any line from `vp` that was no event was kept, in case it was the reason for a failure.

**Fix.** That warning is given at once. Bytes are passed as they are, and the folder is made absolute.

**Tests.** `test_missed_events_are_told_of_though_no_other_follows` and `test_arguments_may_be_bytes_and_the_folder_relative`.
