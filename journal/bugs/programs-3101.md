# programs-3101: `O_NOFOLLOW` fails on the machine's files in a job's `/proc`

**Open.** It is what remains of [programs-31](programs-31.md). `/proc/meminfo` is a link, which the kernel caches for all callers, so it cannot be a file for one of them. An open for writing fails on a process's files too.
A mend must trap such opens and drop the flag. The case is `meminfo-can-be-opened-with-o-nofollow`.
