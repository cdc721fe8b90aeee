# room-203: signals overtake each other on their way through `need --retry`

After ten SIGUSR1 to the PID of `need --retry` and then SIGUSR2 to its group, the command had SIGUSR2 after the first SIGUSR1. No fault is needed.

**Found by** an independent test of room and retries.

**Cause.** `need` passed on a signal that was sent to it alone after the sender's `kill` had returned, while a group's signal reaches the attempt directly.

**Fix.** The node of `need` answers such a `kill` only once `need` has nothing left to pass on (`Kills::answer_once_passed_on`). If `need` moves meanwhile, the sender asks again at its new node, where the repeat is dropped.
A `need` that is stopped now passes signals on too, so that they wait in the attempt's queue with those of the group.

At first a signal for which the attempt's queue had no room was then dropped, while its `kill` gave 0. An independent attack on the fix found that. The sender now gets the error:
`signals-to-a-paused-retried-frame-arrive-or-are-refused`. That news does not travel, so by reading it is missed if `need` is moved in that very moment.
The same attack found that a stopped `need` noted a further stop signal, and stopped itself again after Ctrl-C: `ctrl-c-ends-a-retried-need-that-was-paused-twice`.

**Tests.** `signals-through-a-retried-need-keep-their-order` and `signals-through-a-stopped-or-moving-need-keep-their-order`.

**Cost.** Such a `kill` takes one more round trip and about a millisecond, and waits for the verdict if the attempt's node is silent, as it would without `--retry`. The message `Answer` has one more kind of detail.
