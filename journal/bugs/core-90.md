# core-90: a frame that gave up root wrote to a setuid file, which stayed setuid

Linux takes the setuid bit from a file when an ordinary user writes to it. A frame of root's job that has changed its user writes through the node where the file is open, and there the write is made by root.
So the bit stays, and the frame has put its own bytes into a program that runs as root. The same cause may let it pass a quota, which was not staged.

**Found by** [an independent reading of the later fixes](../readings/late-core-fixes.md), which staged a limit that SECURITY.md admitted.

The frame must be allowed to write that file: it was given it open, or it opens for appending a file that its job has open on another machine. Both were seen. A job that is not root's gains nothing.

**Fix.** A write or truncation by a process that has given up root carries its user and group. The file's agent takes away the setuid and setgid bits, and makes the call with those rights and no capabilities.
It takes the bits itself, since a file server goes by the rights with which the file was opened. Bytes that were written into a proxy untrapped have no known writer, and so always count as such.

**Shown by** `frame-that-gave-up-root-cannot-change-a-setuid-file` and `every-far-write-of-a-frame-that-gave-up-root-takes-the-setuid-bit`. Quotas and untrapped writes were not staged.

**Cost.** A dozen more system calls for each such write. One more field in the messages about writes, and in the image of a call. Root's own untrapped writes take the bits too.
