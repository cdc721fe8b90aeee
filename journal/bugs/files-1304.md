# files-1304: a program that had mapped its scene allocated slowly

Found by an independent test of the fixes for shared files.

After a read-only shared mapping of a file that was open for writing, a thread's 600 MB of `malloc` took over 10 s.

**Cause.** The fix for [files-1009](files-1009.md) read `/proc/PID/maps` at each `mprotect`, which an arena makes once for each page.

**Fix.** The agent remembers where the shared mappings are, until a shared `mmap` or an `mremap`, and looks only for a call that touches one.

**Test.** `program-that-maps-its-scene-allocates-as-fast-as-before`.

**Cost.** Such a program's `mprotect` is still trapped, and now its `mremap` is too.
