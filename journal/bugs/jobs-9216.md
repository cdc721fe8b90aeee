# jobs-9216: a redo or a requeue did not reach a frame's inner needs

`--redo` of a frame whose steps are `need -o` rendered nothing. A requeued one went on from its step's old checkpoint. Both gave 0.

**Found by** an independent test of frames and retries.

**Cause.** An inner need has no name, and knew nothing of orders to the one around it.

**Fix.** The tenancy hands down the outer need's redos, and that it has just been requeued.

**Cost.** The inner needs of a frame that an earlier release had redone run once more.

**Test.** `redo-of-a-frame-redoes-its-steps`, `requeue-of-a-frame-starts-its-steps-afresh`.
