# promises-40: a real program that opens a log gets no signal until a silent node's verdict

The promise check showed it in seed 620101, as a breach of P15 and P31: four real programs on healthy nodes answered a signal over 4 s late. That was first taken for a false alarm, since those programs answer between their appends.
But the handler itself is late, as the case shows by marking its own run.

**Found by** [the promise check](../promise-runs.md).

Since [moves-50](moves-50.md), a program that has opened a shared file with `O_APPEND` asks the job's registrar for the log's keeper (`gather_log`). It waits in `Syscall::await`, which keeps the thread stopped.
The registrar is the node that began the job, and answers only in a settled view. So the wait lasts until the verdict if that node is silent, and for as long as any failures keep the view unsettled.

**Fix.** If the answer has taken 200 ms and a signal waits for a handler, the program is given a proxy, which is right at the keeper too. Its opening then seeks the keeper by itself, and the `open` returns.

**Shown by** `signal-reaches-a-frame-that-opens-a-log-while-its-origin-is-silent`.

**Limits.** A program with a seccomp filter of its own can have no proxy, and still waits. The first write to the log waits for the keeper, as a write to a file server does, and holds up handlers meanwhile. See [promises-155](promises-155.md).
