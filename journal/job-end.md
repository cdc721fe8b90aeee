# The end of a job needs no fan-in

**The problem.** `vp run` returns when no process of the job is left. The obvious test is that the job's node set is empty, which makes each
of some 700 nodes wait for its exit reports to be acknowledged and then write to one tracker, between Ctrl-C and the prompt.

**The observation.** If every process ended before its parent did, the leader was the last. Each exit report carries one bit, "some descendant
may have outlived its parent", which is set when a process exits with a living child or loses one to a node failure, and is passed up. When
the leader exits with the bit clear, the job has ended, and nobody else need say anything.

So in the main job acknowledgements and departures from node sets are lazy, and happen after the prompt has returned.

When the bit is set, the tracker tells the job's nodes that it is closing, and they then report at once. That is the usual case for a Ctrl-C
in the middle of a launch.
