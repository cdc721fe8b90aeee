# programs-9: a process's start time changed, so psutil would not kill it

Only a real program's agent knew when it began, so a managed process or a zombie was given its observer's start. The core now keeps the time of birth, in the process's record and in its parent's table. A child is never older than its parent, whatever the machines' clocks say.

**Found by** an independent review of version 0.2.0 (f0d7619).

Tests: `psutil-can-kill-a-command-under-need`, `psutil-sees-a-zombie-as-the-same-process`. It costs 16 bytes a process and a read of the clock at each fork. A listing's rows have one more field, also on their way to the client.
