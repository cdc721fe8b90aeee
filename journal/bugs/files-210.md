# files-210: a shared opening that gets `O_APPEND` late is not written at the log's keeper

This is what [files-110](files-110.md) left. `make >log` gives `O_APPEND` to an opening that its shell and its other descriptors share. If the log has no keeper yet, that node becomes it, and later openings go there.
But if another machine keeps the log already, the two overwrite each other's lines.

**Found by** reading, and staged with the fix of files-110.

**A partial fix.** Every standard descriptor was taken to be shared. Now, if the keeper is elsewhere, the agent looks. If no other process has the opening, as after `make >log 2>&1`, the program's appends are trapped and made at the keeper,
through whichever descriptor, and so are its children's. The tests are `shared-opening-that-begins-to-append-overwrites-no-line` and `make-and-its-frames-write-to-a-log-that-another-machine-keeps`.

**Cost.** Each such write costs as much as a shell's `>>` away from the keeper. A program with a seccomp filter of its own fails its job there, as it does with `>>`.

**Open at 2262ee74** where another process has the opening too. To give the program a proxy lost lines, since the opening's other descriptors wrote over them ([files-95](files-95.md)).
To trap its appends would do the same to those other holders, whose writes no filter traps, even where nobody else appends. The case is `opening-of-two-programs-that-begins-to-append-overwrites-no-line`.

**Refused aloud.** That `fcntl` gives `EPERM`, and the job fails with a notice that says to use `>>`.

**Open at 5541b557** if the opening is the client's. With `vp run make >log`, the client makes the appends, and is no keeper. The case is `clients-output-that-begins-to-append-overwrites-no-line`.

**Mended** as [clients-543](clients-543.md) was, whenever the opening begins to append. That case no longer accepts a failure.
