# core-9507: a Ctrl-C trap loses its grace while the workstation's link is down

Found by an independent test of the core.

Ctrl-C is promised to give each process the grace before SIGKILL, and a workstation may lose its link for 60 s with no harm.

If the link drops during the grace, as when an artist presses Ctrl-C and closes her laptop, a trap that prints "saving" waits in that write. It is killed when the grace ends, and its checkpoint is never written.
The job gives 137, and nothing says why.

**Cause.** A write to the client waits for its answer. `Interrupts::on_roll` (`jobs/interrupts.cc`) stops the clock for a silent node, but not for a silent client.
A hang-up detaches the job so that its traps can write, and a stalled log's writes fail after half the grace, but neither applies here.

**Elsewhere.** A frame that was evicted by `vp requeue` while its workstation was away lost its checkpoint in the same way, and the job gave 0. By reading, so it is for any eviction or drain's deadline while the client is away or stopped.

**Suggested fix.** Do not spend the grace while the job's client is silent, which `client_timeout` bounds. Or keep the job's output for the client, without waiting, once it has been interrupted.

**Open.** The case is `ctrl-c-trap-saves-though-the-workstations-link-drops`.
