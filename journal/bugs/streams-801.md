# streams-801: a dead node's hold kept a pipe open for ever

**Found by** `make streams-campaign`: under seed 4371 of `Failures.FaultsAimedAtHandOversLeaveNoGapAndNoFalseEnd`, a reader never got its end of file.

**Cause.** A `Hold` waited while the pipe was on offer to another node. Its sender died, the offer was refused, and the hold was then counted. A home that has moved drops dead holders only on its arbiter's word,
and asks for that at the verdict, which had passed.

**Mended.** A dead node's hold is dropped, as its requests already were. It had no answer, so no process can have left that node with the end.

**Test.** `Races.AHoldThatWaitedForAMoveUntilItsNodeDiedKeepsNoEndOpen`.

**Afterwards** the campaign's tests passed 6,000 to 10,000 seeds each, but for two: the one in which everything moves passed 3,000 before this mend, and that of a pipe which is made again 10,000 before both.
