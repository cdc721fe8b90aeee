# A grace that stops for a silent node

**Problem.** After Ctrl-C, what is left of a job after 2 s gets SIGKILL. A crashed node's verdict takes about 4 s.
So a parent that is waiting for a child on that node would be killed before it could collect the status. That
must not happen, so the grace does not run while a node of the job is silent.

The node that keeps the grace does not know which nodes the job is on, and suspicion comes too late to serve:
it starts after 1.2 s of silence, and a node may die in the grace's last second.

**What the core already knows.** A signal to a job is not answered until every one of its nodes has acknowledged it
or had its verdict. A null signal is therefore a roll call of exactly the right nodes, with no new protocol.

**Options.** `tests/client/grace_test.cc` crashes a child's node 0, 50, 700 or 1,950 ms into graces of 2, 4.5 and 5 s,
on the simulated clock. A case passes if the parent collects "killed by node failure", works on for 0.2 s, and exits.
Each option was built by editing `src/jobs/interrupts.cc`.

| Option | Cases that fail, of 12 | Why |
|---|---|---|
| Start the timer when the SIGINT has been delivered | 6 | Covers only a node that was already silent at Ctrl-C |
| Also take one roll at the end, and give 0.5 s more if it was slow | 1 (4.5 s, crash at 700 ms) | The verdict comes just before the roll, which is then quick |
| A roll every 0.5 s; the clock waits for each | 1 (2 s, crash at 1,950 ms) | The last roll returns at the verdict, and SIGKILL follows at once |
| **The same, and a slice whose roll took 300 ms or more is given back** | **0** | |

The first option looks complete, and passes the obvious test of killing a node and then pressing Ctrl-C.

**Costs.** The first roll is 0.5 s after delivery, by when a healthy job has long ended, so Ctrl-C pays nothing; that roll
finds no job, and is also how the grace is forgotten. On an overloaded cluster every roll may be slow, so only eight
slices are ever given back. A pause of under 300 ms is not given back.

**The second Ctrl-C** is a plain SIGKILL under a caller of its own. Order is kept per caller, so under the first one's it
would wait for the silent node too. **If the grace's node dies,** the client repeats the interrupt under the same request
ID, or with signal 0 if it had been confirmed; the grace then starts afresh.

**If the client is gone too,** nobody repeated anything, and a job that ignored SIGHUP ran for ever. A grace now goes into the job's record, and
the first coordinator starts it again after each change of view. A hang-up records it in the write that detaches the job, which follows the
signal's delivery: until then the record names a lost client, and the job is hung up again under the same request ID. A Ctrl-C records it
only at the first roll, or the end of every job that stops at once would queue behind that write in etcd.

## A Ctrl-C of 2,079 ms that we could not explain

One of 300 trials of the main job, on a heavily loaded machine, took that long with every status right. It looks like a `sleep 2` that was
forked round the signal. `tests/client/job_path_test.cc` presses Ctrl-C within milliseconds of twelve such loops waking, amid forty moves:
in 20,000 seeds no job took 400 ms, though the test fails once the checks for a signal before a fork are taken out.
The grace cannot be the cause, as its SIGKILL would have changed the statuses. What is left is a stall
of etcd, which the end of a job waits for, or of the client's node, which `vp` leaves after 2 s. We have no evidence for either.
