# programs-30: `kill(-1)` signalled its caller too

Linux spares the caller. The job's signal now passes over the real program that sent it. Test: `kill-of-all-spares-its-caller`. It costs nothing.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

A process outside the job could also find a `flock` held after its holder's exit was reported, in about half of its tries. The file's home answered the last release as it asked the agent to close the file, and on the holder's own node nobody waited at all.
The answer now waits for the agent's close, and the exit for the answer. Test: `lock-is-free-for-a-stranger-once-its-holders-exit-is-reported`. That costs the exit of a lock's last holder a round trip to the agent.
The wait ends after a second, since a view may be waiting for it too. So a close that a stalled file server holds up for longer is still overtaken. This is also K59.
