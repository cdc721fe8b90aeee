# moves-4: every thread was given the first thread's directory, rights and filter

A thread with a directory of its own overwrote a file in another folder after a move, and one that had given up root or added a filter got its rights back. Only the first thread was looked at.

**Found by** an independent review of version 0.2.0 (f0d7619).

Each thread's IDs, groups, capabilities, filters, root and namespaces are now checked, and its directory and descriptor table are compared with the first thread's by `kcmp`. A difference refuses the move.

Tests: `thread-keeps-its-own-directory-through-a-move` and `thread-that-gave-up-root-stays-so-through-a-move`. The freeze is longer by some fifteen looks at `/proc` for each thread.
