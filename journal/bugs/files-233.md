# files-233: a link from a shared folder into /tmp is not seen in a command's text or a late argument

`sh -c 'cat ./look'`, and `cat` with such a link as its twentieth argument, read another machine's file.

**Found by** an independent test of the differences from Linux that the documents admitted.

**Cause.** Only 8 to 16 whole arguments are followed before a program starts.

**An attempt** followed all the arguments, and the words inside them, up to 32 KiB. Both cases passed. But a command that only mentioned a path on a stalled mount then never started, even one that probes that mount under `timeout`.
We took it out again. `script-that-probes-a-stalled-mount-gets-its-timeout` guards against it.

**Fix.** The link is noticed when a program opens, tests or enters a path that is in its arguments. If that leads into a local place, and home has the name or its folder, the program goes home. If it cannot, the two files are compared,
as for any local argument. A link that the program finds by itself is left alone, since it may lead to a cache of each machine's own.

**Tests.** `frame-reads-its-ninth-argument-through-a-link`, `frame-reads-the-file-that-its-command-text-names-through-a-link` and `frames-work-in-the-folder-that-their-command-text-names-through-a-link`.

**Cost.** A program's arguments are read at each use of a path that may have a link in it.

An independent attack found that the first version missed removals and renames, and took a part of an option, as in `--cache-size`, for the link's name. Both are mended:
`frame-removes-the-file-that-its-command-text-names-through-a-link` and `frames-spread-though-an-option-holds-the-name-of-their-caches-link`.

**Left open at first.** A second attack found that a whole word misses a name that is joined to a short option. To take any part of a word was the attempt above, which failed. The case is `frame-reads-the-file-that-an-option-names-through-a-link`.

A user saw: a frame reads its own machine's file, with status 0, through a link from a shared folder into `/tmp` that is joined to a short option, as in `grep -fcache/list`.

**Ended: mended.** [One `/tmp`](../one-tmp.md) leaves nothing to copy or to go home for. Its case passes.
