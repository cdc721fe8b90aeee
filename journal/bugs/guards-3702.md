# guards-3702: Frames that use an inherited folder all gather on one machine

Found by an independent test of the mend of [clients-3000](clients-3000.md), which brought it.

Eight frames each read one file through `/dev/fd/9`, and all ran on one machine of four.

**Cause.** `source_of` (src/native/move/capture_descriptors.cc:358) leaves every shared folder's opening at home, locked or not. Any use of it, even `fstat`, takes the frame there.

**Mended** by undoing that mend.

**Test.** `frames-that-read-through-an-inherited-folder-spread`.
