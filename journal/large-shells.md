# Large shells beside small jobs

## The problem

With [turns and limits](turns-and-limits.md) in place, a bystander's job of 0.03 s (visit three nodes, fork, wait) still took 3 to 9 s beside another
user's 20 shells that each ran `set -- $x` on two million words for ever. The figures here are single runs on a shared machine whose load was 30 to 50.

`vp trace` showed two causes that multiply. The busy nodes' turns took about 45 ms each, one long step apiece. And a batch of 10 MB "came" in the same
instant as five small ones from the same peer: a node reads 256 KiB of a connection in a turn, so a 10 MB image kept the link for 40 turns, with the
bystander's messages behind it. That explains why resting the large shells alone had not helped.

## Images in pieces

| Option | Verdict |
|---|---|
| Read more of a connection in each turn | Reasoned: the sender's socket buffer is the same size, and on a real network the wire is the limit |
| A second queue in `Links` | Messages would lose their one order, on which every protocol above relies |
| Leave every large child beside its parent | Does nothing for moves, and a script with a large variable would lose placement |
| Place a large child by an ordinary move | Siblings would no longer share what they have in common in one batch |
| **Send the image ahead in pieces, and then the usual message with only its number** | Chosen |

`LargeImages` keeps at most 256 KiB under way to a peer. A move was already free to be given up until its commit. Placement was not: it was one message.
Now the children of a large batch wait, without running, until the pieces have left, and are recalled together if one dies or the destination falls silent. The
first version forgot to tell a recalled child that its image was void; the simulator, which sends every image in pieces under a quarter of its seeds,
found that in its first thousand runs.

Pieces also spare three copies of the image in the steps that save and restore it. So the refusal to move a shell of over 64 MiB, which made such a shell
block a drain, is gone. A drain took a shell of 200 MB in 1.4 s; saving it was one step of 310 ms, and restoring it one of 130 ms.

## Resting

A job that mostly waits for answers needs little time, but needs it dozens of times in a row, and each time it finds a step under way. Fair shares do not
help with that. So after a slice of over 10 ms, all jobs that have taken one in the last two seconds rest for as long again. Resting each job alone
would let a user's other jobs fill the gap, and resting the user would hold up its innocent jobs. The clock alone cannot tell a long step from a starved
daemon, so the shell must agree: it burnt much fuel, or it holds over 8 MiB. The cost is that long steps take twice as long even on an idle node.

| Bystander's median time | Before | With both changes |
|---|---|---|
| 20 busy shells of two million words | 5.8 s | 0.32 s |
| 40 shells of 32 MB that move for ever | 1.9 s (the earlier measurement) | 0.17 s |

Beside nine loops of a 100 ms pattern match it took 0.22 s. The two changes were not measured apart. A long slice during a rest does not prolong it,
or a stream of new jobs could starve the resting ones.

## Bounds that were too tight

A step could do 2^21 units of effort, and a command could have 120,000 written words. A job may have 200,000 processes, so `eval "set -- $pids"` failed, as
did three `eval`ed arrays of that length. A step may now do 2^23 units, which is as many comparisons as a pattern was allowed before there were
bounds, and the limits on commands, here-documents, lines and arithmetic are back where they were or above. The worst step is therefore about
250 ms, and resting is what makes that bearable.

## Smaller holes

- **Signals behind a silent node.** Waves that waited for a verdict kept their weight, so 512 of them shut their user's lane. Letting weight expire by age
  would end the pacing under real overload, when every wave is old. So it is written off only when no wave at all has ended for 100 ms. Waiting calls
  take turns by target, so one job's storm does not stand before another's signal.
- **Callers that never greet.** The oldest was dropped, whoever it was. Now the user or machine that costs most loses its oldest, and bytes count too.
  Users of one remote machine cannot be told apart before they greet, so they share its allowance.
- **PIDs.** One user's processes, placed elsewhere, could hold all the PIDs of their origin. The tracker now counts them by user.
- **Pipes** carry their payer to a new home.
- **A shell that had shrunk** could return to its greatest size without blame, so many shells could pass their user's limit one after another.

## What turns and limits cost a plain worker

In a profile of `bench/shot.sh` (20,000 workers, eight nodes), all readings of the clock came to 2% of the daemons' time, `Scheduler::run` to 0.8%, and weighing
and accounts to under 0.5%. The reading after each slice stays: without it, nothing could end a turn after one long slice.
