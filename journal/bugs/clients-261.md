# clients-261: the client acknowledged output that was not in its file

With `vp run -c 'cat part && rm part' >whole` on a full disk, `cat` succeeded and both were lost. With `vp run shot >log` on a slow file server, a copy that the shot made of its log lacked lines that it had printed.

**Found by** an independent test of the clients.

**Cause.** The client answered each write on receipt, and wrote to its devices afterwards.

**Fix.** If stdout or stderr is a regular file, no answer leaves until the output before it has been written there. A write that waited for its answer gets the file's error, and so do those that were written with it.

The first form of this fix held answers back after a Ctrl-C too, so that a stalled server kept a trap from running within its grace. An interrupted job's answers now wait only for a write that ends within 20 ms. Not to wait at all lost a trap's part on a full disk.

**Tests.** `trap-keeps-its-part-if-the-clients-disk-is-full`, `ctrl-c-runs-the-trap-while-the-logs-server-stalls`, `part-is-kept-if-the-clients-disk-is-full` and `job-finds-its-output-in-the-clients-file-on-a-slow-server`.

**Cost.** Each answer waits for a write, and on a file server for a flush. While that server stalls, the client counts as silent: the job's exits and its other use of the client wait, and SIGKILL passes output as it does for a stopped client.

[clients-262](clients-262.md) has what is left.
