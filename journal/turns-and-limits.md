# No script or client takes a node: turns, shares and limits

## The problem

A review found three one-line scripts that took a node from everybody. A loop over a pattern match got it declared dead: the match was charged
the sum of its sizes and cost their product, and 32 slices ran between looks at the clock. A loop of `set -- $x` over two million words made
it deaf for minutes: every turn outlasted the lease, so nothing was sent, yet a heartbeat between turns put off the verdict. And memory was limited
for each job, but a user may have any number of jobs.

All figures below are single runs on a shared 32-core machine whose load was near 30. They show orders of magnitude only.

## One step

| Option | Verdict |
|---|---|
| Run each instruction on a stack of its own, and switch away in the middle | Reasoned, not tried. It would cover the parser too. But a process in the middle of an instruction has no image, so it could not move, and every reference into shared tables would have to survive the switch |
| End an instruction by the clock | Rejected: a script would then fail or not according to the node's load, and the simulator could not reproduce it |
| Make everything resumable | Too much state for things that no script does |
| **Pieces for what real scripts do at scale, a counted bound for the rest** | Chosen |

Expansion, splitting, `"$@"`, `echo`, `printf` and `wait` keep a cursor in the state. Literal runs of a pattern use `memmem`, which is linear, and a
full match anchors its last run. A glob follows its branches in order, so nothing sorts millions of matches. Every other loop that a script
controls adds its cost to `Effort`, which ends the step at 2^21 units of about 30 ns. Reading the code also turned up costs that nobody had
attacked yet: names chosen to collide in FNV made a table's growth quadratic (large tables now use a seeded hash), and nested subshells each
repeated the mentions of all those inside (now bounded).

Of 35 one-liners aimed at single steps, at the limits, four logged a stall. A backward search through 32 MB took 129 ms (now `memrchr`), parsing a
16 MiB comment 101 ms, moving a shell of 500,000 long words 224 ms (unshared strings now skip the table of shared objects), and one of 190,000
jobs 207 ms. So the worst step is about 200 ms, not 60. Saving and restoring an image are still one step each, which is why a shell
of more than 64 MiB refuses to move.

The price: one command may have about 120,000 words, half of what it could, and a match a quarter of the comparisons.

## Shares of time

Taking turns by slices gives a job whose slices cost 50 ms a thousand times the share of one whose slices cost 50 us. The scheduler is now deficit
round robin over users, and then over each user's jobs, on a clock that the driver supplies. With no clock every slice costs one quantum, so the simulator
stays deterministic. The cost is one reading of the clock for each slice.

Two wrong versions were caught by the test of equal shares. A slice takes its process off the queue and waking puts it at the back, so a job of one
process lost the rest of its turn (3 to 1), and then, with that mended, lost a round whenever its credit ran out (2 to 1).

Resting a user after a long slice, even on an otherwise idle node, was considered and dropped: the clock cannot tell a costly slice from a daemon that
had no processor, so it would delay Ctrl-C on a starved machine.

## Answering or dead

The review proposed to withhold heartbeats from a node that has not flushed for a lease's length. That kills a node which could have answered.
Instead, a turn that follows a lapsed lease does nothing but send what is owed, so each lease brings answers. Withholding is kept as the last resort,
after 20 s spent in turns with no flush; one turn counts for at most a second, so that a paused machine is not mistaken for a deaf one. No attack
has reached it, and only a unit test has exercised it.

## Memory

The old measure divided a shared object among its holders when each was measured, and counted nothing for one with 16 holders. A script could hide any
amount that way. Tagging allocations in `operator new` would be exact, but small objects have no header, and frees happen outside slices (reasoned).
So each shared object carries its own charge, set when a shell is first weighed with it, and dropped when it is freed. Processes, pipes,
signal queues and sessions charge the same tree of accounts.

A fixed limit for each user does not protect the node from three users. A fixed total lets two of them shut out the third. The rule chosen is that a
user may hold as much as is still free in a pool of twice the limit. Places for processes follow a like rule.

A shell is weighed after it has grown, so the limit can be passed by half of a shell's size, or by one string. Shells under 64 KiB are ended only
a seventh beyond the limit, so that a parent that is only waiting for the culprits outlives them.

## Attacks beside a bystander

Three nodes. The bystander, another user, starts a job that visits all three and forks; this takes 0.01 s on an idle cluster. The figure is its median time.

| Attack | First | After | What changed |
|---|---|---|---|
| Fork bomb of managed shells | 0.09 s | | |
| 20,000 busy loops | 0.32 s | | |
| 20,000 shells each signal their group | over 12 s | 0.08 s | `SignalLanes` paces each user's waves |
| 200 clients flood a job of 60,000 with signals | over 12 s; root's SIGKILL too | 0.54 s | The same |
| 50,000 shells signal one process | 0.04 s | | |
| 500 clients flood pings, or listings, and never read | 0.05 s, 0.28 s | | |
| 1,500 requests of 8 MB that never end; 6,000 connections | 0.01 s, 0.05 s | | |
| 5,000 shells move for ever | 0.22 s | 0.19 s | |
| 40 shells of 32 MB move for ever | 3.8 s | 1.9 s | A user has 4 MiB of images under way, or one image |
| 20 busy shells of two million words each | 9.8 s | | Not mended: see below |
| 20,000 shells glob a large folder | 0.21 s, but once over 12 s | 0.10 s | Agents list folders now, and not the daemon |

The large busy shells logged no stall, and yet each of the bystander's moves took about 3 s. Turning the balancer off gave 6.2 s for the whole. Making
a user's large shells rest after each long step, for a time counted from its fuel, gave 9.3 s, and was taken out again.
[Large shells beside small jobs](large-shells.md) found why, and also raised the bounds above, which had stopped scripts that used to work.
