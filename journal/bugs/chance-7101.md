# chance-7101: a twice-mapped picture lost a part unnoticed on a busy host

Two frames filled one picture through mappings, one of them on the file server. Now and then one part was lost, and the job gave 0.

**Cause.** After many calls that need nothing, a program's calls are screened by a thread of their own. That thread passed any `mmap` for reading on a mount that keeps no pages, so the later `mprotect` was never trapped.
On a busy host the second frame polled long enough to get such a thread. With 3,000 calls of `access` before the `mmap`, it failed at the first try on quiet cores. Our guess, that a flush put the file's time back, was wrong.

The same could strike two clients of an `exact` mount, where looks may not be trapped at all.

**Fix.** A shared mapping is always asked about. If its descriptor can write and its file is on a server, it is listed at once.

Two more gaps were found by reading, and closed:
- A change within the tick of the file's last one left its time as it was. A second mapper of a recent file now waits 20 ms, or 2 s if the server gives whole seconds.
- A mapper left the lists when it died, and not when its pages had been sent. This has no test, since FUSE sends them before the process has ended.

**Test.** `picture-that-two-clients-map-is-whole-or-fails-aloud`. The first form ends by a rule: the file server of a declared folder [takes no work](../shared-folders.md#the-file-server-as-a-worker). For an ignored mount see [files-7302](files-7302.md).
