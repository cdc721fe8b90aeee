# guards-3700: A script loses a folder that it has open once its drained node is stopped

Found by an independent test of the mend of [clients-3000](clients-3000.md), which brought it.

`vp drain` gave 0. After the stop, the script and its child got "Not a directory" for `/dev/fd/9/floor`.

**Cause.** `source_of` (src/native/move/capture_descriptors.cc:358) leaves every shared folder's opening at home, locked or not. A drain does not hand it over.

**Mended** by undoing that mend.

**Test.** `script-keeps-its-open-folder-after-its-node-is-drained-and-stopped`.
