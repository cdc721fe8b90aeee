# files-110: an append under `flock` was not made at the log's keeper

Some frames appended to a log on a file server under `flock`. Others, on another machine, kept it open and appended without the lock. Lines were lost, with status 0.

**Found by** whom, or how, was not recorded.

**Cause.** An opening goes back to its holder to be locked, so that the lock is not lost with a node that has nothing to do with it. It was written there, and the keeper did not learn the new size.

**Fix.** Such an opening's node makes each append through a new opening, which goes to the keeper (`streams/holder/locked_logs.h`). Other calls on the locked opening wait meanwhile, so the lock outlasts the write.
A real program there gets a proxy, and no longer the kernel's descriptor, through which its writes were not seen. If the file has been removed, the write is made where it is. So it is if the file cannot be opened again, and the job then fails unless no other node keeps the log.

A program's own locked opening that gets `O_APPEND` late has its appends trapped, as under a record lock. A shared one makes its node the keeper if there is none.

**Tests.** `append-under-flock-is-not-overwritten-by-a-frame-that-never-locks`, `shell-and-programs-append-under-flock-beside-a-plain-writer`, `later-openings-join-one-that-began-to-append` and `line-under-flock-reaches-a-log-that-was-renamed-or-removed`.

**Cost.** Away from the keeper, each append under `flock` costs as much as a shell's `>>` there, and waits for the keeper. A program that inherits such a lock file has its writes trapped, as with any file of another node.

[files-210](files-210.md) has what is left.
