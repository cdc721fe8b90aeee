# The balancer and the drain

**Problem.** Even out a lopsided farm at 3,000 moves a minute or more, with no central scheduler, without herding or
thrashing, and at no cost when the farm is even. 1,000 idle daemons have two cores between them.

**No timer of its own.** A node judges its load when it sends a heartbeat, and is awake anyway. It takes a turn only if it
has something to shed. `tests/balance/balancer_test.cc` checks that an even farm sends no message at all.

**Ask before moving.** Loads are up to a second old, so many heavy nodes can see the same light one. The receiver
alone knows what it has promised, so it grants the room, for one round trip. Moving blind was not built.

**Sharing one rate.** On paper I tried two ways that need no help from the coordinators:
- *The rate over all N nodes.* One heavy node in 1,000 would get 6 moves a minute.
- *In proportion to a node's excess over the farm's whole load.* This is safe, but a node with 1,100 processes among 1,000 nodes with 800 would get 2 a minute.

So a heartbeat has one more bit, "shedding", and the coordinators count the bits. A node raises it 2 s before its first move, so that
the count is right from the start. In the test, 200 nodes shedding at once under a limit of 600 make between 400 and 600 moves in a minute.

**Hungry, not runnable.** A launch makes thousands of processes runnable for a millisecond, and none is worth moving. Only a
process that is seen running at two heartbeats in a row counts.

**A drain keeps no state in the client.** The flag in the view drives it, and `vp drain` only asks how far it is. So the client,
or the node that it talks to, may die without effect.

**What went wrong.** The drain rebuilt its queue every 50 ms from the residents, those already leaving among them. By its turn such a
process had landed elsewhere, and was moved a second time. The first drain test caught it.

On real daemons the test of a lopsided farm (362 processes on one of 6 nodes) failed in one of three runs: it never got down to 70 a node. I did not catch
that run's state, but the others showed a likely cause. The model in the unit tests has all nodes beat together; real ones do not. A source reports its load just before its moves, and their
destinations just after, so the mean counts a beat's moves twice: receivers filled to 65 where the mean was 60, and the source could think
itself done. Now a receiver offers half its room at a time, and a source stops only after 2 s with no surplus.

Draining and restarting 8 of 10 nodes in turn, 40 times, under a shot of 3,000 workers, a stream of small shots and a forking loop, found a bug outside
the drain. A node that has just rejoined gives out no PID until its view has settled, but others place work on it at once. A child that
forked there in that moment was told "try again", which ends a shell script. The simulator had missed it, since its probes accept a
retryable error from fork. Now the fork waits. After the fix the same run lost nothing in 159 shots, and a drain took 296 ms at the
median and 515 ms at worst (one run, on a busy shared machine). `Rejoining` in `tests/e2e/test_drain.py` failed before the fix.
