# fixes-10201: an EXIT trap of many commands never ended while a signal kept coming

Found by an independent test of the fixes.

**How it shows.** A helper sends a script USR1 faster than its trap runs, and the script's EXIT trap runs a dozen programs. After 40 s only four have run, and each takes over twice as long as the last.
The job never ends. Before the EXIT trap began to run waiting traps, it ended at once. `docs/shell.md` says that such a signal does not hold the EXIT trap up for ever.

**Cause.** `allow_more_traps` drops the count whenever the EXIT trap waits for a child, and the whole queue is then counted anew and run. Signals do not merge, so the queue grows while it is run, by a fixed factor for each command.

**Fix.** A foreground child earns 16 more traps, and no new count. Only a `wait` that ends has the queue counted anew.
To allow just the signals that came during each child would not have mended [core-9903](core-9903.md), whose signals came while traps ran.

**Left,** by reading. An EXIT trap that loops over `cmd & wait` under such a sender still slows down in the same way.

**Test.** `exit-trap-of-many-commands-ends-though-a-signal-keeps-coming`.
