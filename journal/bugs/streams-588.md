# streams-588: a signal interrupted a write to another node's regular file

A frame with a timer printed its progress to the client, and its results to a far file. While `vp run` was stopped, those writes gave `EINTR`, stdio dropped its buffer, and the file lost lines, with status 0.

**Found by** an independent test of the clients.

**Cause.** A call on a stream waits until the caller's earlier output is safe, and a signal ends that wait. The call then ended as one on a pipe does, whereas Linux never interrupts one on a regular file.

**Fix.** The handler still runs, and a read, write or seek on a regular file is then made again, with or without `SA_RESTART`.

Test: `signal-does-not-interrupt-a-write-to-a-far-file-while-the-client-is-silent`. It costs nothing.
