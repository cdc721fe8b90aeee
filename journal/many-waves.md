# Forty Ctrl-Cs at once

**The problem.** One Ctrl-C took 25 ms. Forty at once, on 800,000 processes, should take about forty times its processor time over 32 cores:
half a second. At `784c0fb` the slowest took **10.3 s** on a 32-core machine, and on a busy one a shot had not ended after a minute.

**How we knew where.** A profile was flat. Counting messages by name was not. One round, on a busy machine:

| Message | Before | After |
|---|---|---|
| Exit reports (the real work) | 880,000 | 870,000 |
| "This wave is active" | 8,800,000 | 160,000 |
| "This wave is over" | 8,800,000 | 36,000 |
| Link probes | 2,000,000 | 19,000 |
| Packets | 8,700,000 | 530,000 |
| Time, on that busy machine | 9.0 s | 1.3 s |

A node told each peer of *all* its active waves before telling it anything else, and later told the same peer of each one's end. With one
wave that is a few bytes on a packet that was going anyway. With forty, every pair of nodes that shared any job exchanged every job's waves,
and each retirement, coming at its own time, was a packet of its own. The delay then set off the probes and look-ups meant for silent
nodes, which added to it.

**What we changed** (`c614291`).

1. *A node subscribes to the end of a wave only with whoever told it first.* Retiring costs a message a node, not a message a link.
2. *A message says whose doings it can reveal.* A job's exit reports and output carry that job's waves, and any group's; claims carry none.
   We had rejected this at the start because a trap can signal another job, which can signal back. So when a process's signal arrives at a
   node, the waves active there go back to being told to everybody. The cost returns only in that case.
3. An exit report waits 900 ms, not 300, before it asks the tracker whether the parent has moved.
4. Children that are waiting to be placed are looked at when something has changed, not in every turn. The profile did show that one.

On an idle 32-core machine all forty prompts now return in 507 ms (median of 3 rounds; worst 535 ms).

**What it broke.** The simulator failed 8 of the next 5,000 schedules with a wave that never ended. A node's mark for a caller's later wave
stands for its earlier ones too, so the node would answer "over" about a wave that it still held. The redundant retirements had been hiding
that. Retiring a wave now retires the caller's earlier ones.
