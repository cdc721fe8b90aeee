# streams-800: an old release ended a node's later hold

**Found by** `make streams-campaign`, with no node failing. Under seed 6681 of `Failures.RandomFaultsLeaveNoGapAndNoFalseEnd`, a pipe's reader got its end of file before the last line.
Under seed 513 of `PipesBehind.EveryLineComesOnceAndInOrderWhileWritersReadersAndHomesMove`, a reader was killed for lost input.

**Cause.** A node's `Release` and its next `Hold` keep their order only on one link. In the first seed the release was held up on its way to the home, which moved away, took the new hold, and came back.
In the second it was redirected to its own node, where it went by post while the hold took effect at once. `models/stream.pml` numbers releases, and the code compared those numbers with a table, but nothing ever filled the table.

**Mended.** A home keeps the number of each holder's latest hold or claim, and takes those along when it moves.

**Two siblings** need a home that has come back, too.
- An old `Hold` could arrive after its release, and keep the end open for ever. Such a home now tells each new holder its address, so one that has let go says so again. `models/returning_home.pml` refuted our first mend, in which the holder repeated its release if it had no holding when `Held` came.
- An old request was taken as proof that the former home had let go. It now waits for that home's word. This was found by reading, and has no test of its own.

**Tests.** `ReturningHome.*` and `Races.AReleaseThatIsRedirectedToItsOwnNodeEndsNoLaterHolding`.
