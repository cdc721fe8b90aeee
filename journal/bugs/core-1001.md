# core-1001: a daemon crashed when many of its peers fell silent

**Found by** an independent test of the core. One overloaded run of 1,000 nodes had 318 SIGSEGVs, and 63 aborts in `bitset::test`.

**Cause.** A silent peer waits in `Links::line_` for the ration of probes, with its timer unset. New data for it set the timer again, which gave it a second place. Its verdict removed one place and freed the peer, and the other was then probed.

**Fix.** The line holds node IDs. A peer in it has no timer, and invariants check both ends. A crash now logs a backtrace.

**Tests.** `healthy-daemon-outlives-many-silent-peers`, and `OverloadTest.SilentPeersThatAreWrittenToLeaveNothingBehindWhenTheyDie`. Both crash without the fix. `test_instruments.py` checks the backtrace.

**The aborts.** Freeing a peer overwrites its node's number with part of a pointer. `probe` indexes the machines' tables with that, which gives the SIGSEGV (a debugger shows it in `way_by_gateways`).
If it survives that, `pay_for_dial` gives the number to `bitset::test`, which throws. That much is from reading: the case itself gave SIGSEGV in all three runs whose logs we read.
The two crashes in `make faults-farm` left no backtrace, so their cause cannot be shown.

**Elsewhere.** These other pointers in `link`, `net` and `membership` outlast a turn, and each was found sound.

| Pointer | Why it cannot dangle |
|---|---|
| A timer's action | The timer is a member of its owner, and its destructor cancels it |
| `Peers::chosen_` | The one function that erases a line clears it |
| `Connection::owner_` | A line's destructor closes the connection, which clears it. The gate owns its strangers' connections |
| The poller's watchers | Each forgets its socket in its destructor, and queued events hold weak pointers |
| The store's callbacks | `Lifetime::guard` |

**Cost.** None.
