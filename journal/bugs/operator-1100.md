# operator-1100: an etcd disk from before a restore won when all members started together

Found while mending [operator-1200](operator-1200.md).

All members were put back from an early copy. Later all were stopped, and one alone was put back from a copy of the abandoned history, which had the longest log. It was let start, and an etcd crashed.

**Cause.** Members that waited together compared only the ends of their logs.

**Fix.** Since operator-1200, every start of all members gives one a new random ID, which both others must store first. So the roll call now also tells which IDs a disk knows.
A member that lacks one which both others know counts as the least. One that lacks an ID of a shorter log does not start on the strength of its length.
A member that may start first lets the others ask it, since they need its answer to judge each other.

A plain vote of two against one was rejected: two old copies would outvote the sound disk, which here knows all their IDs. A mark that each member notes for itself can lag. Dates would rest on clocks.

**Tests.** `status-survives-a-start-of-all-etcd-with-one-disk-from-before-a-restore`. `tests/e2e/test_old_disk.py` has the older stories.

**Cost.** A waiting member reads all of its log. Its roll call is not understood by 0.3.0's guard.
If two disks of different histories wait while the third member has run all along, neither starts until the operator vouches for the sound one.
