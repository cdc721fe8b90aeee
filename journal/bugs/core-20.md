# core-20: A process was left stopped in an orphaned group

The simulator found it with seed 1007400026096346. A node sends one message for all that it has to ask about a group in one turn.
A question overwrote the news that the group had a new anchor, so a member that had just stopped was not told that it was owed a
hang-up.

**Found by** an independent review of version 0.2.0 (f0d7619), which staged what was already on record as a limit.

The message can now give both reasons.

The scenario `brief-anchor`, which failed before the fix, shows it.

It has no cost.
