# files-3: the artist's older file was overwritten by a frame that never saw it

"Load the list if it exists, add, rewrite" turned `[1,2,3]` into `[4]`. A file of mode 444 was replaced, and so was the target of `mv -n`.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** Any truncation or rename counted as "would have overwritten", whatever the child had looked at first.

**Fix.** Calls that show whether a name exists are now trapped. A real program that misses a local name which its user has at home goes there, and gets the
right answer. Each node also remembers the names that a job has looked at (`ties::Looks`), and what is written under one replaces nothing. Nor does a rename
with `RENAME_NOREPLACE`, and no copy replaces a file that is write-protected or has a second name. Replacing nothing at all would have been simpler, but then
the second run of any shot that writes `/tmp/out.N` would fail.

**Shown by** `frame-adds-to-an-older-manifest`, `protected-file-is-not-replaced-by-a-frame`, `frame-that-cannot-go-home-keeps-an-older-manifest`.

**Cost.** On a cluster of several machines, every `open`, `stat`, `access` and `unlink` of a real program stops for its agent, and a miss in a local place away
from home costs a round trip. Some shots could then no longer be run twice (files-50, files-51). The looks are
remembered by node, so one that was made before a move to another node is forgotten.
