# terminal-9: A move that met a background read stalled, and the program was not stopped

A read from the background sends its group SIGTTIN, and is then interrupted by that signal. A process that is being frozen is sent
no signal, so the read went round again without end, and the thread never parked.

**Found by** an independent review of version 0.2.0 (f0d7619).

A call on the terminal is now also interrupted if its process is held and SIGTTIN or SIGTTOU is waiting for it.

`background-reader-is-stopped-although-it-is-moved` shows it.

It has no cost.
