# A second reading of the fixes for real programs and for room

## Tests that were changed
- `test_a_signal_to_all_processes` expects the notice's new words. It is as strict, and `kill-of-all-spares-its-caller` checks the behaviour.
- Two tests of the parent-death signal now also wait for their job's end. That only adds a demand.
- `progress_test.cc` captures `victim` by value. The action runs in the node's later turn, when the loop's variable is gone, so the old capture dangled. The faults, seeds and checks are the same.
- `test_real_programs_find_need_on_their_path` failed after room-12. The test was right, so it stays, and the product was changed.

## What broke
programs-50 and room-50 came from fixes. So did a hang under a fast timer (programs-12). room-9 and programs-10 had siblings. Each one's file has the case.

## What held
- A default need for a job's first script: with options in its first line and its arguments, input, `--detach`, both kinds of `--retry`, no run bit, and a `PATH` without `need`.
- `F_GETLK` and `SO_PEERCRED` about a stranger, in a job of 300 programs with six loops of short ones beside them: at most 0.16 s.
- Every signal blocked across `vsh` and `need --retry`. An alarm across a subshell, `sleep` and `need --retry`. `chrt`, `ionice` and `setarch` across `need`.
- The environment of a process that has closed itself to tracing is not shown as empty.
- Waits, threads and `timeout` in a PID namespace. `renice` of a group. Reads and a nested `bash -i` under `script`.

room-2, 3, 5, 6, 7, 10 and 11, limits-16, programs-1 and 7, core-10 and core-13 were only read.

## The later fixes for real programs
They changed no existing test. In `test_agent.py`, the reference run on plain Linux now has a session of its own; what it must print is the same.

Watching threads made transfers go on that Linux ends early (programs-6), which also showed programs-80. Both are mended.
The breakpoint in bash undid an ignored or blocked SIGTRAP, and `system` cost a program the grace that it had asked for. Both are mended, in limits-5. Watching threads slows a storm of signals about threefold (programs-6).
A program that has heard of an edge on a pipe to its child no longer moves, as moves-52 says.

These held:
- A bash that passes its breakpoint without pause, through 40 moves, stops and real SIGTRAPs.
- Ctrl-C for a background dash or bash that is stopped, has moved, or blocks SIGINT.
- Handlers that read and poll, under 3,000 queued signals and 80 moves, in a program with one thread. So do whole transfers in two other threads, under 600 signals and moves.
- Forty `flock`s in a row and at once under each shell: no close waited out its second.
- Forks, execs, new threads, timed waits and interrupted calls inside a handler while signals are queued.
- `stty`, `tostop` and `fg` under `script` with bash and dash, and `stty` under `tmux`.
- `make software`, and moves of a Node.js that is busy with timers, files and its output.

The timers of processor time in `BecomeShell` are not clamped, but the daemon only hands them on to the job's own agent.

## Timers, counts of input, private mappings, threads and the early Ctrl-Z
These fixes (programs-70 to 74, 31 and 10, limits-5 and terminal-90) changed no existing test.

The fix of programs-72 kept every program whose library had been upgraded on its node. That is mended, and a smaller part of the bug is open again.
A SIGCONT could overtake a SIGTSTP for a later thread. That is mended, in programs-31, and so is an older race of the two, programs-135.
`ctrl-z-is-kept-for-a-slow-fg` would have failed if its script had stalled for 500 ms before its early key. It now measures that before it presses the key, and it still fails without the fix.

These held:
- 600 queued signals for another process's later thread, once each and in order while that process moved. So did stopping, continuing and ending it by that thread, and the refusals to a sender that had given up root.
- Calls on a process whose first thread had ended, or whose later thread had executed a program.
- `>/dev/stderr` and `>>/dev/stderr` on another machine than the log's, on a mount that caches, and from three machines at once. The client's own output is a pipe to a program, and is never emptied.
- `FIONREAD` while another node's reader waited for the pipe, or was stopped after reading some of it.
- Moves of a session's leader that had made a pseudo-terminal, and of a Python whose C library and locale had been removed.
- The two `EarlyCtrlZ` tests nine times, and the new cases that are not open four times or more, beside four busy processes to a core.
