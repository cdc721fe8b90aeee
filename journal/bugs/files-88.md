# files-88: an older file stays at home when a frame has overwritten and removed its own

A frame on another machine truncates `/tmp/working`, and later removes or renames it. On one machine the older file of that name would be gone. Here it stays at home, since only what a frame leaves is brought.
If the frame has first looked at the name, the job fails ([files-80](files-80.md)).

No fix was tried. The removal would have to wait for home at every `unlink` of such a file.

**Still open.** `frame-that-writes-and-removes-a-file-leaves-no-older-one` is expected to fail.

A user sees: an older file in `/tmp` is still there after a frame on another machine has written a file of that name and removed it again.
