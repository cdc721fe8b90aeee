# The flight recorder

**The problem.** One Ctrl-C in several hundred took 198 ms, and one took 1,010. Nobody could say why, because a build that logs every packet is too slow to leave on, and changes what it measures.

| Choice | Why |
|---|---|
| Record in `Post`, by the message's name and the job that it bears on | Every protocol is covered, with no call added to any of them |
| An event has its turn's time | No reading of the clock. Events of one turn cannot be told apart in time, but the turn's length is recorded |
| Like messages to one peer in one turn are one event | A launch sends hundreds |
| 1,024 events of 24 bytes, growing to 32,768 only while that holds less than half a second | A fixed ring large enough for a client's node would add about half to an idle node's memory |
| Clocks are aligned by the quickest of five round trips to each machine | The virtual machines' wall clocks may differ by more than a whole Ctrl-C |

## What it showed

On 40 machines of 25 nodes, the wave has reached nine nodes in ten after 3.5 ms, and half the groups have printed after 9 ms. The last group prints at 24 to 27 ms.
In each of the three traces that we read (two of that farm, and one with one node a machine), the difference was **one machine**: turns there took 6 to 9 ms in place of under 1, and packets to it waited 10 to 18 ms. Which machine it was changed each time.
A Ctrl-C waits for the slowest of 40, so a stall that is rare on any one machine is the median here. [Real machines](farm-figures.md) has the slow trials.

It also found why a small job took seconds beside large shells ([large shells](large-shells.md)).
