# streams-600: a client's own appends can overwrite another job's

This is what [clients-543](clients-543.md) and [files-210](files-210.md) left.

**Found by** reading, and staged.

**Cause.** A job's nodes know which files its own client writes. Those of another job do not, so its appends are made at the keeper while that client makes its own.

**Still open.** To the other job, that client is a program outside the farm. [The design](../redirected-files.md#a-log-that-the-client-writes) says why a client is not listed with the keepers.
Both jobs fail if the client's job appends by name too. The case is `other-jobs-append-to-a-log-that-a-client-writes`.

A user sees: if `vp run` appends to a log itself, as on the file server or under `vp run make >log`, lines that another job appends to it from another machine can be lost, with status 0.
