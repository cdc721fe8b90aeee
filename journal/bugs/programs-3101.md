# programs-3101: `O_NOFOLLOW` fails on the machine's files in a job's `/proc`

It is what remains of [programs-31](programs-31.md). `/proc/meminfo` is a link, which the kernel caches for all callers, so it cannot be a file for one of them. An open for writing fails on a process's files too.
The case is `meminfo-can-be-opened-with-o-nofollow`.

**Fix.** The machine's readable files at the top of `/proc` are looked up anew for each caller, and one that is opening with `O_NOFOLLOW` gets a copy, as it does of a process's files. Files in folders, such as `/proc/sys`, are still links.
