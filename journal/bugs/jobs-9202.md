# jobs-9202: `--redo` left out frames that the last attempt had not come to

After a trial of one frame, a kill or a power cut, `vp resume --redo beauty.1-6` rendered only some of them, and gave 0.

**Found by** three independent tests.

**Cause.** The names were turned into the needs that the last attempt's history had. Receipts of all attempts count.

**Fix.** Layers and ranges are stored as they were typed, with a step. The history of all attempts only catches a word that means nothing.

**Cost.** `vp resume --redo` reads every attempt's history.

**Test.** `redo-renders-frames-that-the-last-attempt-did-not-come-to`, `redo-reaches-frames-that-a-killed-attempt-never-came-to`, `redo-reaches-frames-that-ended-just-before-a-power-cut`.
