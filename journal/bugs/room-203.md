# room-203: signals overtake each other on their way through `need --retry`

After ten SIGUSR1 to the PID of `need --retry` and then SIGUSR2 to its group, the command had SIGUSR2 after the first SIGUSR1. No fault is needed.

**Found by** an independent test of room and retries.

**Still open.** `need` passes on a signal that was sent to it alone after the sender's `kill` has returned, while a group's signal reaches the attempt directly. `signals-through-a-retried-need-keep-their-order` shows it.
The sender's `kill` would have to wait until the signal had been passed on, through moves of both processes and the death of either node. To have `need` pass on group signals too would break the promise that no member sees their effects first. Neither has been tried.

A user sees: a signal that is sent to the PID of `need --retry` can reach its command after a later one that was sent to its group or job.
