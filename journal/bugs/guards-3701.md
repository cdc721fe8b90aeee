# guards-3701: A placed frame that holds a socket cannot use a folder that it has inherited

Found by an independent test of the mend of [clients-3000](clients-3000.md), which brought it.

Three frames of four got `ENOTDIR` from `openat`.

**Cause.** `source_of` (src/native/move/capture_descriptors.cc:358) leaves every shared folder's opening at home, locked or not. A frame that cannot move cannot go there.

**Mended** by undoing that mend.

**Test.** `placed-frame-with-a-socket-can-use-an-inherited-folder`.
