# room-700: frames were lost with a machine that never had their script, with status 0

On an overloaded host, `queued-jobs-outlive-drains-and-a-lost-machine-among-unlike-ones` made 117 frames of 120 in about one run of twenty.

**Cause.** The balancer left a job's processes alone only while one of its needs was *queued* on that node. Once all three frames of a job were running, it was free to move the subshells of
`need a && need b &`, and chose them first, as the cheapest. The nodes that had just been undrained were the lightest, and one of them was then unplugged. The script's bare `wait` gave 0.
`vp jobs` did say that node failure had killed processes. Load mattered only because it made frames outlast the balancer's patience.

Sixteen plain runs that ended in time did not show it. With frames of 1.5 s, and the machine unplugged as soon as a subshell was seen there, the first run that got so far made 119 frames with status 0.

A drain had the same effect, since it sent every eight processes to another node, and only a queued need called its ancestors back. So had `vp migrate` of a script whose frames were all running.

**Fix.** A parent's table now marks each child that has asked for room, or has waited for one that did. The mark moves with the parent, and ends when the child is collected.
The balancer leaves such a process alone, a drain sends all of a job's to one node, and they follow their script for as long as they wait, whether the need is queued or running.

A mark for the whole job would also have pinned its other work. A mark that never ends would have undone a script's own `migrate`.

**Test.** `Families` in `tests/room`. In ten more of those staged runs, no subshell was seen on that machine.
