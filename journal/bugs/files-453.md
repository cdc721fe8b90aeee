# files-453: a record lock that was counted from the offset or the end kept other machines from the whole file

On a mount with local locks, frames that each locked a record of their own were refused, or waited for each other for ever. `lockf(3)` always counts from the offset.

**Found by** an independent attempt to break the fix of [files-223](files-223.md), which caused it for locks that do not begin with byte 0.

**Cause.** Such a lock was claimed for the whole file.

**Fix.** The agent works out the bytes, claims those, and gives the kernel the same bytes counted from the beginning. So a change of the offset or the size meanwhile cannot put the lock outside its claim.

**Tests.** `frames-lock-a-record-each-counted-from-the-end-on-a-file-server` and `frames-lock-a-record-each-by-lockf-on-a-file-server`.

**Cost.** For a lock that is counted from the end, the file server is first asked for the size.
