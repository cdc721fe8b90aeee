# streams-231: a job that closes its stdout does not close the client's

**Found by** an independent test of the differences from Linux that the documents admitted.

**Open at 5541b557.** A client's stream is only a channel number, and its holders are not counted, so nobody knows when the last has closed it. To count them would add a message to the client's node for each node that a job reaches,
and a close that came too early would lose output. That was not built. The case is `reader-sees-the-end-when-the-job-closes-its-output`.

**Now a stated limit,** which is no fix. The end is merely late, and no byte is. `reader-sees-the-end-of-closed-output-when-vp-run-exits` asserts what is promised, in place of that case.
