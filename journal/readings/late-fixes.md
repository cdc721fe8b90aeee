# A reading of the last fixes

Somebody who wrote none of them read the changes from b9dcce4 to d4e90fe, and ran nothing. No changed test was looser than before, though
`lines-before-a-childs-message-are-safe` no longer has a `vsh` as its producer. Two findings are mended: see [files-51](../bugs/files-51.md) and [files-56](../bugs/files-56.md).

A log with two keepers is [streams-70](../bugs/streams-70.md), and an orphan's output at a retry [streams-71](../bugs/streams-71.md). A million unwaited children are [core-17](../bugs/core-17.md), and a refused SIGSTOP [core-70](../bugs/core-70.md).

Somebody else read cad4ee4, which mends those first two findings, and found no fault in what it does. `is_unconfined` also refuses a process that has changed its user, so it covers the test that it
replaced. The commit left behind one comment about the merging that it took out, in `src/ties/looks.h`, which has gone since.

## The mends to files and logs

Somebody who wrote none of them read the changes behind streams-80 to streams-82 and files-80 to files-89: `making.cc`, `logs.cc`, `file_locks.cc` and `distant.cc` in `src/native/calls`, the filter,
`src/ties`, `src/files`, `src/streams`, and the shell's opens. The handover of a log's deputy was only read.

**Found.** `make` lost its output: [files-95](../bugs/files-95.md), mended. So did a program that locked its log and had two descriptors of it: [files-97](../bugs/files-97.md), mended.
A log that was once locked has no keeper: [files-96](../bugs/files-96.md), open.

**Tried once, with no fault.** A frame that could not go home worked in a new folder of `/tmp`, and in a stand-in for a private one. It ran `mkdir -p`, `cd`, `cp -a`, `mv`, `tar`, `install`, `git`, `make`, `sed -i`,
Python's `tempfile`, rotating logs and SQLite. It wrote through a dangling link, renamed and created in missing folders, and had four shells race to create and remove one name.
Its output, and the names and modes that reached home, were those of plain Linux. `git` drew notices that folders were looked for, which failed nothing.

**Doubted, not staged.** `fchmod`, `futimens` and `fallocate` on a log's proxy are made on this machine, so the keeper may go by the older mode, time or size while its mount caches them.
A program that copies a stand-in's time of access to another folder makes that a stand-in too. No way was found to make the added `O_EXCL` restart an open for ever.
