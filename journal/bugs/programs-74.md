# programs-74: /dev/stdout of another node's file shares its offset

**Still open.** The documents gave this as a difference, but it is not what Linux does. The path leads to the file's proxy, and so to the same opening at its home. No fix was built. `program-opens-dev-stdout-of-a-far-file-anew` shows it.

A user sees: A real program that opens `/dev/stdout` for writing, when that is a file opened on another node, gets the old offset and not a new one.
