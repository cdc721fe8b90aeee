# files-1314: a file that two machines map for writing loses one's part unnoticed if it is moved to another folder

A file that two machines map for writing loses one's part unnoticed if it is moved to another folder, or if one of them is the file server and uses a second link or `mprotect`.

**Found by** an independent test of the mends to shared files.

**Cause,** from reading. `file_locks.cc:469` wants `keeps_pages`.

**Open.** No fix has been tried. It is shown by `picture-that-mprotect-makes-writable-on-the-file-server-gets-both-parts`.
