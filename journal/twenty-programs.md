# Twenty programs, tried by somebody else

Tests written beside the code try what their authors thought of. So a tester who had written none of it chose Debian 12 programs that fork, signal or watch processes, none of them in `tests/software`.
The twenty became twenty-six. Each had a short script, which ran under plain Linux and then as a job on [the rig](rig.md): four machines with their own clocks and a shared scratch folder.
Meanwhile half of all processes were told to move, several times a second, which gave over 800 moves a round. Output, errors and status were compared.
There were rounds as root, as an ordinary user, and with `--place random`. A last round had the shared folder that behaves like NFS.

| Program | What it did | Result |
|---|---|---|
| runit, daemontools, s6 | Supervised a service, signalled it, restarted it, and named its PID | Same, but on NFS. **Mended:** orders did not reach the supervisor's FIFO. **Listed:** `runsvdir` restarts its services after a move, and `s6-svstat` misses a lock |
| supervisord | Ran as a daemon, and restarted a killed group | **Mended:** `ps` called its child `dash`, not `sh`. On the NFS-like folder it did not work under plain Linux either |
| tini, dumb-init | Adopted an orphan; passed on, rewrote and stopped on signals | Same |
| start-stop-daemon | Found and ended a daemon by PID file, binary, name and user | Same |
| nginx | Replaced a killed worker, reloaded and quit | Same |
| redis-server | Forked to save and to rewrite its log | Same |
| task-spooler | Queued, awaited and killed tasks | Same |
| socat | Forked for each connection; ran children on socket pairs, pipes and a terminal | Same |
| screen | Ctrl-Z, `fg` and Ctrl-C in a window | **Mended:** the keys did nothing, and the job hung |
| dtach | Passed Ctrl-C to its program | Same |
| zsh, fish, busybox | Coprocesses, traps, `zpty`, event handlers, `timeout`, `xargs -P`, `ps` | Same |
| ksh | Coprocesses, `JOBMAX`, pipelines made of socket pairs | **Listed:** `cat /dev/stdin` works on a socket pair, where Linux gives `ENXIO` |
| ruby | `fork`, `Open3`, `Timeout`, a stopped group, `PTY` | Same |
| moreutils | `pee`, `mispipe`, `chronic`, `ifne`, `parallel` | Same |
| cpulimit | Stopped and continued a busy loop | Same |
| entr, inotifywait | Watched files that other processes wrote | **Listed, and now said:** on NFS they silently missed what other machines wrote |
| pidstat | Reported on another process and its threads | Same |
| lsof, with fuser | Looked for a file's holder | **Listed, and now said:** they silently missed a holder on another machine |
| pv | Limited a pipe's rate; watched another process's descriptor | **Listed:** `pv -d` fails at once with "Permission denied" if that process is on another machine |
| stress-ng | Nineteen stressors of forks, signals, sessions, pidfds and threads | **Mended:** the one for threads overran by over 10 s. `pidfd_getfd` is refused with a message, as listed |

Servers and programs that hold a terminal are refused a move, so for those the moves fell on their clients and on the script.

## What was mended

**A terminal that is only opened.** screen calls `setsid` and opens the slave, with no `TIOCSCTTY`. The documents listed that as unsupported, but nothing said so when it happened.
Trapping `open` after every `setsid` would slow each renderer that a wrapper starts in a new session. So it is trapped only if the caller holds an end of a pseudo-terminal, as screen does.

**A placed program's name.** A program that is sent away at its `exec` is executed again from its binary's path, and Linux names a process after the path. So `./frame.sh` became `dash`, and `pkill frame.sh` would miss it.
Executing the original path again was rejected, since it may be relative or a descriptor, and a script's arguments have already been rewritten. The name now travels, and one injected `prctl` sets it where it differs.

**A robust list in a circle.** A profile put all of the agent's time in the walk of ending threads' robust lists, which in stress-ng never lead back to their heads. Each walk went on to Linux's limit, at three reads a link.
It now stops at a link that it has seen. The stressor's 2 s took 12 to 17 s before and 4 s after, on a crowded machine.

**A sibling's FIFO.** `supervise &` makes its FIFO on the machine where it was placed, and ties nobody else. `svc` on another machine then found no reader, and the script waited for ever.
Such a FIFO is now announced as a socket is, and an open that gives `ENXIO` goes to it. An open that waits is not helped, since every `open` would have to be trapped.

**lsof and fuser** take `EACCES` for "not mine", and say nothing. A notice at every such refusal would also fire for psutil, which reports the error itself. So the notice comes when one of those two starts. The file watchers get theirs in the same way.

## A wrong guess

moreutils' `parallel` lost a line of output in the first round. It kills its own copier of output with SIGKILL when the last task ends, and lost lines in 16 of 100 runs on plain Linux too.
