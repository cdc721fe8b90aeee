# streams-410: a folder that a script has opened is no folder on another node

After `exec 3<shot` in `vsh`, `cat /dev/fd/3/picture` on another node says "Not a directory".

**Found by** an independent test of the clients.

**Cause.** A real program is given a pipe in place of a descriptor of another node, and paths through it were not trapped.

**Fix.** A program that opens or tests a path through such a descriptor, by `/dev/fd/N` or as the folder of `openat`, goes to the folder's node and gets the real one. If it cannot go, the call fails and `vp run` says why.

`vsh` itself could use no such path, on any node. It now asks the folder's node for its present path.

**Tests.** `program-uses-a-folder-that-its-script-opened-on-another-node` and `shell-uses-names-in-a-folder-that-it-has-open`.

**Cost.** Each `open` and `stat` of a program that holds a far folder is trapped.

At first `ls -l /proc/self/fd` failed beside such a descriptor. A path that ends at the descriptor is now never refused: `program-lists-its-descriptors-beside-a-far-folder`.

**Open at 5541b557.** Calls other than `open` and `stat` are not trapped for this. The case is `program-makes-a-name-in-a-folder-that-its-script-opened-on-another-node`.

**Mended.** A program that holds a far folder has every call on a path trapped, and `fchdir` and `getdents` too. One rule, ahead of all handlers, takes it to the folder's node.
`program-uses-a-far-folder-by-any-call` tries each kind of call as the program's first.
