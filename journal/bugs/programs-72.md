# programs-72: a private mapping of a deleted file became plain memory in a move

The bytes were carried, but not the file behind them. So a page that was given up with `MADV_DONTNEED` read as zeros, and no page followed later writes to the file.

If the program has the file open, the file moves as a nameless one. The copy now maps it privately, and is given the pages that the program had written, up to 256. If the program has closed the file, nothing shows what lies under those pages, so the move is refused and names the file.

Tests: `dropped-page-of-a-deleted-file-is-read-again-after-a-move` and `private-mapping-of-a-nameless-file-stays-that-files-in-a-move`.

It costs moves: a program whose library has been removed or upgraded since it was loaded stays on its node, and holds up a drain. So does one that unpacks a library, loads it and removes it. The image's format has changed.
