# programs-7101: input that a failed call took does not reach another node's reader

**Open,** and loud. It is what remains of [core-6000](core-6000.md) and [core-6001](core-6001.md).

If a `read` of the job's input or a far pipe gives `EFAULT`, or a `splice` cannot write, and the program ends without trying again, the next reader misses those bytes. So it does if a `splice` from a real pipe cannot write to a far file. The job fails, and says why.

**Cause.** The bytes are kept by the agent's proxy. Neither a pipe's home nor the client can take them back.

**Test.** `next-program-gets-the-input-that-a-failed-read-took`. `input-that-a-failed-read-took-is-passed-on-or-missed-aloud` holds it to being loud.
