# core-9906: `vp migrate` of a `need --retry` to its script's node moves nothing

Found by an independent test of the core.

The command gave 0, and the frame stayed where it was. Any other node worked.

**Cause.** `Moves::objection` answered "done" because the wrapper was on that node, before the request was passed on to the attempt.

**Fix.** That answer is not given for a request that is to be passed on.

**Test.** `retried-need-can-be-moved-to-its-scripts-node`.
