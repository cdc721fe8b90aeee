# jobs-7104: a need was blamed for its machine's lack of memory

It was "killed for memory", and under `--on memory` was tried again with twice as much.

**Found by** reading the kernel's documents.

**Cause.** A cgroup's `oom_kill` also counts the kills of a machine that is itself out of memory.

**Fix.** No more kills count than the times that the need reached its limit: `oom`, or `memory.failcnt` in version 1.

**What is left.** Version 1's count also rises when the page cache fills the limit, so there such a need is still blamed.

**Test.** `Cgroups.TheMachinesOwnKillsAreNotPutDownToANeedsLimit`, on plain files. No real machine was run out of memory.
