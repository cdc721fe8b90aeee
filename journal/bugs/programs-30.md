# programs-30: `kill(-1)` signalled its caller too

Linux spares the caller. The job's signal now passes over the real program that sent it. Test: `kill-of-all-spares-its-caller`. It costs nothing.

**Still open.** A related limit stays: a process outside the job may find a `flock` held for an instant after its holder's exit was reported. `lock-is-free-for-a-stranger-once-its-holders-exit-is-reported` shows it, in about half of its tries.

A user sees: A process outside the job may find a `flock` still held for an instant after the job has collected its holder.
