# guards-3703: `fstatvfs` on an inherited folder shows a disk of no size on other nodes

Found by an independent test of the mend of [clients-3000](clients-3000.md), which brought it.

Three frames of four were told of 0 blocks, with no error.

**Cause.** `source_of` (src/native/move/capture_descriptors.cc:358) leaves every shared folder's opening at home, locked or not. `visit_far_folders` (src/native/calls/far_folders.cc:55) leaves `fstatfs` to the proxy's pipe.

**Mended** by undoing that mend.

**Test.** `inherited-folder-shows-its-free-space`.
