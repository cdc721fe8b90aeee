# membership-20: a stalled log got a node declared dead

**How it showed.** The pipe that took a daemon's log was full, the daemon logged a view, and its heartbeats stopped.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** The daemon's only thread wrote the log.

**Fix.** Lines wait in a queue of 1 MiB for a thread, which lasts only while there are any. When the queue is full, lines are dropped, and a later one says how many. A crash report, and the daemon's exit, wait up to 2 s for it.

**Test.** `stalled-log-of-a-daemon-kills-no-node`.

**Cost.** A daemon that is killed can lose its last lines. Every daemon has now had a second thread, so its allocator and shared pointers use atomic operations; that was not measured.
On a machine that has no thread to spare, the daemon writes the line itself, as before.
