# programs-72: a private mapping of a deleted file became plain memory in a move

The bytes were carried, but not the file behind them. So a page that was given up with `MADV_DONTNEED` read as zeros, and no page followed later writes to the file.

**Found by** whom, or how, was not recorded.

If the program has the file open, the file moves as a nameless one. The copy now maps it privately, and is given the pages that the program had written, up to 256. If the program has closed the file, nothing shows what lies under those pages, so the move is refused and names the file.

That refusal at first kept every program whose library had been upgraded, and so held up the drain that follows an upgrade. Such programs had always moved. A closed file that is mapped as code, or that was under `/usr`, is now made again as a memfd, from what its mappings show. The copy maps that privately.

Tests: `dropped-page-of-a-deleted-file-is-read-again-after-a-move`, `private-mapping-of-a-nameless-file-stays-that-files-in-a-move` and `program-whose-libraries-were-upgraded-moves`.

It costs the moves of a program that has mapped any other deleted file privately, and closed it. A removed library's pages are sent twice. The image's format has changed.

**Refused aloud.** The memfd has a library's written pages as they were at the move. Every library has such pages, its relocations, so to refuse the move would be the refusal above. Only root may open a mapped file that has no name.
So the rare call is refused instead. Such a program's `MADV_DONTNEED` is trapped; on a page of that library it gives `EINVAL`, and the job fails and says why: `written-page-of-a-removed-library-is-read-again-after-a-move`.
Each of its other such calls costs a trap and a reading of its mappings.

**Open.** A program that was moved after its library had been removed cannot use `MADV_DONTNEED` on that library's pages, and its job fails.
The case `moved-program-can-give-up-a-written-page-of-a-removed-library` asks for the right result, and is expected to fail.
