# clients-3013: a skipped need leaves its other output empty

Found by an independent test of the clients.

With `need -o beauty render 3>depth`, a later attempt empties `depth`, skips the frame and gives 0.

**Cause.** `DeedChecks::examine` looks only at stdout and stderr.

**Fix.** A need gets no receipt if it *uses* a side stream: a descriptor above 2 that is a file open for writing but not for appending, or a pipe of which it has only the write end.
`find_side_files` describes the files before the need is queued, and `watch_side_streams` adds them to the numbers that its undertaking watches. They are counted on every node that they go to, so no real program is lent them.
A read, a write or any other call on the file counts, since an opening of `/dev/fd/3` and a mapping both begin by having it described. A lock does not.

| Way | What is wrong with it |
|---|---|
| Refuse it, as for stdout | `exec 9>lock` is inherited by every frame |
| Never skip a need that holds one | The same scripts would render everything again |
| Stamp the file as an output | Each attempt empties the lock file too, and it may be on one machine only |

**Wrong guess.** That every write passes through `Calls::advance`. A pump's bytes and strays do not, so `JobAgent` notes those. If it cannot tell the writer, it marks every need on the node that watches that pipe.

**Cost.** In a job with `--retry`, one call for each file above stderr, and real programs reach side streams through the daemon. A frame that writes progress to such a stream, or only calls `fstat` on such a file, is rendered again: open a log with `>>`.

**Test.** `skipped-need-does-not-empty-its-side-output`, `skipped-need-loses-no-side-output-of-any-kind`, and for the other side `need-that-only-holds-a-side-stream-is-skipped`.
