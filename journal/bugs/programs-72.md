# programs-72: a private mapping of a deleted file becomes plain memory in a move

**Still open.** The documents gave this as a difference, but it is not what Linux does. The bytes are carried, but the file behind them is not. Refusing such moves would keep every program whose library has been removed. No fix was built. `dropped-page-of-a-deleted-file-is-read-again-after-a-move` shows it.

A user sees: After a move, a page of a private mapping of a deleted file reads as zeros once it has been given up with `MADV_DONTNEED`.
