# files-1316: a file in `local_places` that a frame replaces and then removes is still there for its script

A file in `local_places` that a frame replaces and then removes is still there for its script.

**Found by** an independent test of the mends to shared files.

**Cause,** from reading. `making.cc:93` judges the inode's age, not the name's |

The causes are from reading.

**Open.** No fix has been tried. It is shown by `local-file-that-a-frame-edits-and-removes-is-gone`.
