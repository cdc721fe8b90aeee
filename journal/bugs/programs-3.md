# programs-3: moves cut a pipe between a parent and a child

The reader got an end of file while the writer lived, and the writer then got SIGPIPE. There were two causes.

**Found by** an independent review of version 0.2.0 (f0d7619).

An end that was on its way through a socket showed in no process, so the pipe was taken for private and copied. A pipe is now private only if the process holds both sides, or the kernel says that the other side is closed. And while any socket of the job's other programs on the node has descriptors in its queue, all that the process holds counts as shared, which covers files and event descriptors too.

The second was a race. An agent that exports a pipe lists the daemon's homes, and names one descriptor of the pipe's home. If the home let go of that end in between, as it does when a short-lived child has gone, the daemon made a second home for the same kernel pipe. Each later took its half out of the kernel. The agent now names every end that it found, and the daemon uses one that it still has. The first mend alone did not make the first test pass; this did.

Tests: `pipe-survives-moves-while-its-writer-starts-programs`, `pipe-on-its-way-over-a-socket-survives-a-move` and `file-on-its-way-over-a-socket-keeps-its-offset-shared`.

What a program passes to a process outside its job counts as shared from then on: `file-passed-to-a-stranger-keeps-its-offset-shared`. A stranger that takes a descriptor for itself, through `/proc` or `pidfd_getfd`, is not seen.
