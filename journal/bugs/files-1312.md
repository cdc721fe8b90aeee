# files-1312: a file that two machines map for writing loses one's part unnoticed if it is moved to another folder

A file that two machines map for writing loses one's part unnoticed if it is moved to another folder, or if one of them is the file server and uses a second link or `mprotect`.

**Found by** an independent test of the mends to shared files.

**Cause,** from reading. `twice_mapped.cc:98` searches only the same folder; ENOENT counts as unchanged.

**Open.** No fix has been tried. It is shown by `picture-that-is-moved-to-another-folder-while-mapped-gets-both-frames-parts`.
