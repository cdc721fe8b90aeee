# core-9905: a program runs for a moment after its death was reported

Found by an independent check of the clients' record, in 3 of 66 pauses of a busy machine.

All of a node's processes had SIGSTOP, and SIGCONT after its verdict. A program wrote to a shared file up to 2 s after its parent had been told "killed by node failure".

**Cause.** The fence's SIGSTOP holds a traced thread only until its agent drops that signal. An agent that somebody continued did so at once, before the spawner had stopped it again.

**Fix.** Before it drops the fence's signal, the agent asks its daemon a question, which is answered only under a lease.
The first thought was to give the agent the lease's timer. But an agent runs as the job's user, who could then set that timer.

**Cost.** One round trip to the daemon for each thread, after each lapse of the lease.

**What remains,** by reading. A thread that was stopped at the entry of a trapped call can still make that one call.

**Test.** `program-stays-still-after-its-death-though-its-agent-is-continued`, in which the program took 338 more steps before the fix.
