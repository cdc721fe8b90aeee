# files-1312: a twice-mapped file that was moved to another folder lost a part unnoticed

Found by an independent test of the mends to shared files.

**Cause.** The judge of such a file looked for it only in its old folder, and took a missing one for unchanged.

**Fix.** The agent holds each mapped file by a descriptor. When it lets go, it tells the core the file's last time, in `LetGoOfFile`. That decides for a file that cannot be found, and the job fails aloud, as for any [twice-mapped file](files-230.md).

That holds only where both machines know the file by one number ([files-2803](files-2803.md)). Elsewhere it is [files-2101](files-2101.md) or [files-2102](files-2102.md).

To have the judge hold the file open was rejected: NFS would keep a removed one, and its folder could not be removed.

**Cost.** A request to the server and a message for each file that was mapped for writing.

**Test.** `picture-that-is-moved-to-another-folder-while-mapped-gets-both-frames-parts`.

**Still open.** The job now fails aloud, but its picture is not whole: `mapped-picture-is-whole-though-it-is-moved-to-another-folder`.
