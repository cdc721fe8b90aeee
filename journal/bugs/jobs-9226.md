# jobs-9226: under make, `--redo` passes over the frames that are up to date, if another of the layer is not

**Open.** `vp resume shot --redo beauty.1-2` renders only the frame whose target make finds out of date, and gives 0.

**Found by** reading the mend of [jobs-9224](jobs-9224.md), which leaves it.

**Cause.** The record knows which layers an attempt has come to, and not which frames. A range as it was typed may name frames that the shot does not have, so the record alone could not tell a missed frame from one that never was.

**Not tried.** `vp resume` could store the frames that the history knows, and each need could strike its own off. That costs a write of the whole record for each frame.

**Test.** `redo-that-make-passes-over-in-part-does-not-give-0`.
