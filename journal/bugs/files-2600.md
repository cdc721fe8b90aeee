# files-2600: each redirected command of a bash frame flushed all its files

Found by an independent test of the mend of [files-1315](files-1315.md), which had caused it.

**Cause.** `echo >&5` replaces stdout. If that was a far file, its close counted as an unlock, although bash keeps a copy.

**Fix.** In a program with one thread, only the close of its last descriptor of that file counts.

**Cost.** The stops remain. In single runs, 10,000 such lines took 1.5 s before files-1315 was mended, 4.0 s afterwards, and 2.4 s now.

**Test.** None: it gave no wrong answer, and the times are too close for a limit. A case that looked for unsent lines failed in its control too, since bash itself closes a copy of the file.
