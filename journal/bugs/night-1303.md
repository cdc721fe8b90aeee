# night-1303: an edited frame did not resume its own new checkpoints

A frame that got on by a step between two timeouts never finished once its scene had been edited.

**Found by** an independent test of the mends to retries.

**Cause.** The mend of [night-1001](night-1001.md). The old run's name stays in the folders for ever, and nothing showed that its checkpoint had gone.

**Fix.** Where there have been other runs, a need lists its outputs' files as its first attempt begins. A later attempt may resume once all of those have changed, and no other run has begun meanwhile.
One digest of all the outputs would not do: a folder of tiles changes while most of its tiles are old.

**Cost.** A walk of the outputs at each such attempt. It trusts that `-o` names the command's whole effect, its checkpoint too. A later attempt of the job still begins such a frame afresh.

**Tests.** `edited-frame-resumes-its-own-checkpoint`, `edited-frame-resumes-nothing-while-an-old-part-is-left`.
