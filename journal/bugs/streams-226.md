# streams-226: a pipe's home could answer a read that split a write, and die before it had warned the other readers

A reader on a third node then still counted as assured. Once the first had gone, it would make the pipe again, and see an end of file in the middle of a short write.

**Found by** reading, with the fix of [streams-145](streams-145.md). It was staged message by message, and has not been seen on a cluster.

**Fix.** Such a read is answered only when all the assured readers have acknowledged their warnings, or have died.

**Test.** `Races.AReadThatSplitsAWriteIsAnsweredOnlyOnceOtherReadersAreWarned`.

**Cost.** That read waits for a round trip, or for the verdict on a reader that is silent, as a write from another node does. Later ones do not, while the pipe stays exposed.
