# streams-145: a reader saw an end of file in the middle of a short write

A program read four bytes of a write of nine, and was moved. The writer's node, which was the pipe's home, then died, and the program's next read gave an end of file. The contract allows no torn write of up to `PIPE_BUF`.
The same happened if the first reader ended, and one on another node read on.

**Found by** [an independent reading of the fixes to pipes and killed clients](../readings/pipes.md).

Only the node that had made the read knew that it might have split a write. The home assured every other reader.

Now that knowledge is part of the end's `Reference`, and so goes where the end goes. It is dropped when a read or a poll finds the pipe dry. And the home exposes the pipe at such a read if a third node holds the read end.
Since [streams-226](streams-226.md), the answer waits for those warnings.

The tests are the cases `reader-that-moves-in-mid-write-sees-no-torn-write` and `second-reader-of-a-pipe-sees-no-torn-write`, and `Races.AReaderThatMovesInMidWriteIsAssuredOnlyOnceThePipeHasBeenDry`.

Cost: a reference in an image has one more field. A reader whose last read took exactly a whole record with no newline, and that has not read since, is killed for lost input if the home dies after its move, as it already was if it had stayed.
One that has since found the pipe dry is now spared in both cases.
