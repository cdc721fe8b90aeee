# core-90: a frame that gave up root writes to a setuid file, which stays setuid

Linux takes the setuid bit from a file when an ordinary user writes to it. A frame of root's job that has changed its user writes through the node where the file is open, and there the write is made by root.
So the bit stays, and the frame has put its own bytes into a program that runs as root. The same cause may let it pass a quota, which was not staged.

The frame must be allowed to write that file: it was given it open, or it opens for appending a file that its job has open on another machine. Both were seen. A job that is not root's gains nothing.

**Still open.** No fix was tried. Each write would have to say whether its process is still root, and the file's node would have to make it with that user's rights.
To make all far writes without `CAP_FSETID` would take the bit from root's own. The case is `frame-that-gave-up-root-cannot-change-a-setuid-file`.

A user sees: a setuid file keeps that bit after a frame of root's job, which has given up root but may write the file, has written to it from another node.
