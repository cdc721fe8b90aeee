# core-9505: `fg` continues a frame that its script had paused

Found by an independent test of the core.

A program in a job is promised what Linux would give it. There, Ctrl-Z and `fg` leave a paused process of another group paused. The manual says only that `fg` continues the job.

A script pauses a frame's group with SIGSTOP, for instance while it copies that frame's cache. After Ctrl-Z and `fg` the frame runs and writes again, while the script takes it for paused. The job gives 0.

**Cause.** `SignalRelay::resume_job` sends a plain SIGCONT to the whole job. `Stops::begin` knows a suspension from an earlier stop, but `Stops::resume` ends both.

**Elsewhere.** By reading, it also undoes an operator's `vp kill -s STOP`, and `AttachedClients::continue_if_suspended` does the same at `vp attach`.

**Fix.** That SIGCONT is marked as the SIGSTOP is. Neither is given to a process outside the job's first group that has had a SIGSTOP for itself or its group.
In the first group `fg` continues everything, as on Linux. It also continues a job that was stopped as a whole, which would otherwise be left half running.

**Test.** `fg-leaves-a-frame-paused-that-its-script-had-paused`.
