# files-95: make lost the output that it wrote to a log on the file server

This came with the fix of [streams-82](streams-82.md). `make` sets `O_APPEND` on its output. If the job had appended to that file on another node before, as an earlier `make >log` does,
`make >log 2>&1` left only the lines of stderr, with status 0.

**Found by** [an independent attack on the mends to files and logs](../readings/late-fixes.md).

**Cause.** The one descriptor became a proxy, and its lines were appended at the keeper. The other descriptors of the same opening stayed real, and wrote over them.

**Fix.** An opening that gets `O_APPEND` late stays as it is if it is a standard descriptor, or if any other descriptor of the node's programs or streams has it.

**Shown by** `make-writes-its-whole-log-on-a-second-machine`.

**Cost.** Such an `fcntl` on a higher descriptor compares it with all the others of the user's programs on the node. Appends through a shared opening that got `O_APPEND` late go to no keeper, as before streams-82: see [files-210](files-210.md).
