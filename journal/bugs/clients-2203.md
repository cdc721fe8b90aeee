# clients-2203: a parked frame goes on though its output was rewritten

It gets a receipt for the mixture.

**Found by** an independent test of the clients.

**Cause.** Only the inputs are stamped for a parking.

**Fix.** A frozen need keeps its room until its `need --retry` has stamped its outputs, and goes on only if they are the same. See [the decision](../receipts.md#whose-checkpoint-it-is).

**Cost.** A round trip and a walk of the outputs before the room is free. A frame whose `-o` is a folder that others write starts afresh.

**Test.** `parked-frame-starts-afresh-if-its-output-was-rewritten`.
