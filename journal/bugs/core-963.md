# core-963: a call is late while nodes keep failing

**Open.** Three schedules of the churn workload missed a limit for progress, at 0d2dad86.

| Seed | What is late | What the trace shows |
|---|---|---|
| 4007400000061145 | The move of an untouched job takes over 2 s | Many steps between healthy nodes take 140 to 470 ms each |
| 4007400000164171 | The listing of an untouched job takes over 2 s | The same, with up to 550 ms |
| 4007400000097886 | A signal to a job has not returned after five verdicts, though its trackers stayed | We did not find why |

A trace of the first one's packets shows the cause. Two gateways of one machine had crashed, and had no verdicts yet. A link remembers only one doubted way, and chooses its way without regard to that by which its peer's data has just come.
So answers go by a dead gateway, the asker blames the way that worked, and goes back to the other dead one. A link could keep to the way that last answered, and reply by the way that data came. That has not been tried.

The scenario `silent-gateways` in `sim/scenarios/open.txt` shows those delays under each of the 20 seeds tried that add no fault: seven moves, each between healthy nodes behind two dead gateways, take over 2 s in all. No scenario shows the third schedule's fault.

The third one's trace shows a signal for a job that had no living member, and had lost a node. By reading, such a wave passes through five stages, and each may wait for a muster at the tracker and then for a silent node in its visit.
Two scenarios built on that guess passed under 100 seeds each. The fixes of [core-1208](core-1208.md) and [core-1210](core-1210.md) changed the schedule of that seed, which now passes. The fault is not mended.
