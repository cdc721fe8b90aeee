# streams-600: a client's own appends can overwrite another job's

This is what [clients-543](clients-543.md) and [files-210](files-210.md) left.

**Found by** reading, and staged.

**Cause.** A job's nodes know which files its own client writes. Those of another job do not, so its appends are made at the keeper while that client makes its own.

**Mended.** A client appends by itself only under a permit, and otherwise through the log's keeper: [the design](../redirected-files.md#a-clients-own-appends).

**Tests.** `other-jobs-append-to-a-log-that-a-client-writes`, which no longer accepts a failure, and `client-and-another-job-append-to-one-log-at-once`.

**Cost.** On a farm, a client's first append waits for a coordinator, and one in each 250 ms for its node. To open a log that a client has just appended to takes up to 250 ms longer.
