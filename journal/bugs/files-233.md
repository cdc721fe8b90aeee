# files-233: a link from a shared folder into /tmp is not seen in a command's text or a late argument

`sh -c 'cat ./look'`, and `cat` with such a link as its twentieth argument, read another machine's file.

**Found by** an independent test of the differences from Linux that the documents admitted.

**Cause.** Only 8 to 16 whole arguments are followed before a program starts.

**An attempt** followed all the arguments, and the words inside them, up to 32 KiB. Both cases passed. But a command that only mentioned a path on a stalled mount then never started, even one that probes that mount under `timeout`.
We took it out again. `script-that-probes-a-stalled-mount-gets-its-timeout` guards against it.

**Still open.** The link would have to be noticed when the program opens it. The cases are `frame-reads-its-ninth-argument-through-a-link` and `frame-reads-the-file-that-its-command-text-names-through-a-link`.

A user sees: a frame reads its own machine's file, with status 0, through a link from a shared folder into `/tmp` that is named inside an argument, or by the ninth or a later argument in one folder.
