# room-203: signals overtake each other on their way through `need --retry`

After ten SIGUSR1 to the PID of `need --retry` and then SIGUSR2 to its group, the command had SIGUSR2 after the first SIGUSR1. No fault is needed.

**Found by** an independent test of room and retries.

**Cause.** `need` passed on a signal that was sent to it alone after the sender's `kill` had returned, while a group's signal reaches the attempt directly.

**Fix.** The node of `need` answers such a `kill` only once `need` has nothing left to pass on (`Kills::answer_once_passed_on`). If `need` moves meanwhile, the sender asks again at its new node, where the repeat is dropped.
A `need` that is stopped now passes signals on too, so that they wait in the attempt's queue with those of the group.

**Tests.** `signals-through-a-retried-need-keep-their-order` and `signals-through-a-stopped-or-moving-need-keep-their-order`.

**Cost.** Such a `kill` takes one more round trip and about a millisecond, and waits for the verdict if the attempt's node is silent, as it would without `--retry`. The message `Answer` has one more kind of detail.
