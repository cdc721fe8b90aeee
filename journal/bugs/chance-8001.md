# chance-8001: a forgotten daemon joined again under its old number

A stalled daemon was declared dead, forgotten, and woken at once. It was admitted, though its claim to the number was void. The simulated test of this failed for 2 seeds of about 3,500.
No answer was wrong, since nobody is admitted under the number of a living node. But `vp forget` was undone.

**Cause.** A coordinator refuses an application from before the last change to a dead node's record, but it looked only when the application came.
One that had not yet heard of the forgetting kept the application, and acted on it a view later.

**Fix.** An application keeps its sender's view, and is dropped once a later view has forgotten that node.

**Test.** `Numbers.ADaemonThatWasForgottenIsNotAdmittedByACoordinatorThatHearsOfItLate` replays the seed. The test with new seeds then passed the 5,000 around it.
