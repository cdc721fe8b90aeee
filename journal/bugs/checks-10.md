# checks-10: the fault campaigns excused too much, and passed checks that had no case

**How it showed.** By reading, and by made-up records that were judged to hold. No broken promise of the product is known to have been hidden.

**Found by** an independent review of version 0.2.0 (f0d7619).

**What changed** in `campaign.py` and `on_rig.py`. Those of `farm_work.py` had been narrowed before, and now share the search for crashes.

| Before | Now |
|---|---|
| The 10 s was waived if two coordinators of any nearby term had any fault | Both must be out at one moment, and seated then. A pause under 0.7 s does not count |
| Any fault that can kill excused any death | Not if the node's canary outlived it. Each node that `vp run` blames must have been struck. One more client runs *pinned* crowds, whose members may die only with their own node |
| A pipeline might end with any status but 75 | Only with 1, 137 or 141, and with 1 or 141 only if `vp` said why |
| Any fault within 12 s excused a 75 | A clock jump excuses none. "Not running", and a listing or a kill that fails within a second, need a fault of the node that was asked, or the lack of a majority |
| A check with no case passed | It fails, unless the campaign does not claim it. Every kind of job ends once before the first fault, and that fault is a crash |
| A daemon's SIGSEGV could pass for a fault, and agents' crashes were not sought | The daemon logs the signal. Any agent that is lost under a living daemon counts, unless its job is the hostile user's |
| Detached jobs wrote to `/dev/null` | One more client runs detached jobs that write to a file from several nodes |
| libfaketime also moved absolute timers on the other clocks, so a "clock jump" stopped a daemon's timers | `false_clock.c` moves only the wall clock. The case `status-outlives-a-restart-although-a-workers-clock-is-slow` uses it too, and still fails without its fix |

**Why 0.7 s.** On six nodes, one coordinator was crashed and another paused while the verdict was due. Pauses of up to 1.3 s gave reports within 4.9 s. One of 2 s or more began a takeover,
and the report took up to 9.9 s. So two pauses that make a coordinator a suspect could pass the 10 s, and for their length there is no majority.

**What is still wide.** The balancer's moves are in no record, so in a job that it may move, a death is not tied to the process's own node. A retryable answer that took over a second is excused by a fault anywhere.

**Tests.** `test_excuses.py`, `test_instruments.py`, and new plants in `test_planted.py`. Three tests of streams gain what they had lost:
an assured reader whose home is to move, a client that falls silent just after it has reconnected, and a pipeline at full speed that must meet moves. The older test at full speed, even with 1,000 lines, met none.
A scenario's word for a process that dumped core is again "killed" and the signal.

**Runs,** each with a fresh seed, and all held: 46 short campaigns, 4 more with six times as many of the two new clients, 1 with a hostile neighbour, 6 on the rig, and a short one of `farm_work.py`.
The slowest report to which the 10 s applied took 5.4 s. The longer sizes were not run.

**Cost.** None to the product, but for a handler of fatal signals in the daemon.
