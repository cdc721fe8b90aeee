# files-2300: after one `realloc`, each `mprotect` read all a program's mappings

Found by an independent test of the mends. It brought [files-1304](files-1304.md) back: a job of 3 s took over 25.

**Cause.** A thread counted as changing the mappings from its `mmap` or `mremap` until its next trapped call, which might never come.

**Fix.** Such a call is followed to its end, and counts only until then. An `mremap` outside the known shared mappings needs nothing.

**Cost.** A second stop for each shared mapping that may be written.

**Test.** `program-that-maps-its-scene-allocates-as-fast-after-a-realloc`.
