# core-960: a child of a dying parent was reported lost with a node that it had left

A job was told that node failure had killed a process which had ended normally, or still ran.

**Found by** one schedule of 180,000 (seed 2007100000026840 at f07d405f).

**Cause.** A process that has finished may have to wait before it lets its children go: [for a subreaper](core-120.md), or for what it leaves on its machine. A child that asked after it meanwhile was told that it was gone,
and reported to init or a subreaper from then on. The old parent still had the child's entry, and judged by that when a node died. An assertion had met this before, and we had relaxed the assertion.

| Option | |
|---|---|
| A finished parent draws no conclusion from a verdict | It may be waiting for that very child's answer, which only its own conclusion gives |
| The question is sent back until the children have been let go | `getppid` and listings would wait for a silent node or a slow disk |
| **It answers as the parent until it has let them go** | Children on its own node already saw it so |

The assertion is strict again. The scenario is `child-of-the-entrusting`, and the plant is `parent-denies-too-soon`.
