# terminal-3: After a job had once changed the terminal's modes, `bg` and `kill %1` left it stopped

When it was continued, `vp` set the job's modes again. From the background that brought SIGTTOU, which stopped it before it had
continued the job.

**Found by** an independent review of version 0.2.0 (f0d7619).

`vp` now restores and resumes the modes only in the foreground. Modes that are owed are set at the next SIGCONT, or when the job
next looks for input.

`bg-continues-a-job-that-once-asked-for-a-password` shows it.

It has no cost.

`kill %1` also left a job stopped that had read the terminal, or set its modes, from the background. The kernel restarted that call of `vp` when it
was continued, and stopped it again before it had read the SIGTERM. `vp` now stops its own group before such a call, and looks for SIGTERM and SIGHUP
each time that it is continued. `kill-ends-a-job-that-stopped-for-the-terminal` shows it. That costs one more system call for each read of the terminal.
