# files-1313: a file that two machines map for writing loses one's part unnoticed if it is moved to another folder

A file that two machines map for writing loses one's part unnoticed if it is moved to another folder, or if one of them is the file server and uses a second link or `mprotect`.

**Found by** an independent test of the mends to shared files.

**Cause,** from reading. `file_locks.cc:319` drops the `Exports`.

**Open.** No fix has been tried. It is shown by `picture-with-two-links-gets-the-file-servers-part-and-the-farms`.
