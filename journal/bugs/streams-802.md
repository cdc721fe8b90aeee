# streams-802: `vp attach` repeated lines while the old client's node was a suspect

This is what [promises-10](promises-10.md) left. **Found by** the promise check (P99, seed 1410101), and staged.

**Cause.** The new gateway asks the old one what its client has taken. It did not ask a suspect, although that may only be pausing.

**Mended.** It always asks, and waits for a suspect until that answers or has its verdict. So after `vp attach`, output can pause until then.

**Test.** `Client.ASuccessorGetsNoOutputUntilASuspectGatewayAnswersOrHasItsVerdict`. A case on a real cluster showed the bug in only about one run of ten, and was not kept.
