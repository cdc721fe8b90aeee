# clients-543: the client's appends overwrote those of its job

With `vp run shot >>log` on a file server, lines that a frame on another machine appended to the log by its name were lost, with status 0.

**Found by** an independent test of the clients.

**Cause.** The client appends through its own descriptor, at the size that its machine has cached. The log's keeper was whichever node opened it first.

**Fix.** The keeper of a file that is the client's stdout or stderr is a node of the machine where the job began, so one kernel makes all the appends.

**Tests.** `client-and-frames-append-to-one-log` and `clients-errors-and-busy-frames-append-to-one-log`.

**Cost.** A job and a claim for a log each have a new field. Appends to such a file cross the network.

**Open at 2262ee74.** No keeper can be beside a client whose machine has no node that takes work, or whose job began elsewhere by `VP_NODE`. Nor is one moved if another job has the log already.
To send the job's appends to the client's stdout would put them in the wrong place after `vp attach`, and lose them once the client had gone. The client would have to send its own to the keeper, which was not built.
The case is `workstation-and-frames-append-to-one-log`.

**A failed attempt.** Before each append to a file on a server, the client and the keeper asked the server for its size, by `statx` with `AT_STATX_FORCE_SYNC`. That case, whose writers take turns, passed.
With two writers at once, of 300 lines each, the log had 589 lines of 600, since the other can append between the question and the write. It cost a further round trip for each append and only hid the loss, so it was not kept.

**Mended.** The job opens a `>>log` on a file server itself, so the log's keeper makes every append. A process outside the job that appends meanwhile is as on NFS. [The design](../redirected-files.md) has the rest.

**Open at 5541b557.** If the client's path does not lead to the log on the farm, or the log is on the client's own disk, the client still makes its own appends. The case is `client-on-the-file-server-and-frames-append-to-one-log`.

**Mended.** The client then makes the job's appends by name too, so one kernel makes them all: [the design](../redirected-files.md#a-log-that-the-client-writes).
That case no longer accepts a failure, and `clients-file-is-appended-to-by-busy-frames` has writers that do not take turns. Another job's appends are [streams-600](streams-600.md).

**A likeness by chance.** The client first knew its file by inode and last change alone. A log elsewhere with the same number, written in the same tick, lost a line to it, once in a loaded run.
The size must now agree too: `log-with-the-number-and-time-of-the-clients-file-gets-its-own-lines`. Two files that agree in all three were still taken for one.

**Mended.** A likeness is no longer taken on sight. The first time that a path looks like its file, the client sets that file's time to now, and the job must then see that change on the log.
To be mistaken, another file must have the same inode number, and be written in the same tick as the client's, to the same size. It costs two more round trips for the first such append.
The case is `log-with-the-number-time-and-size-of-the-clients-file-gets-its-own-lines`.
