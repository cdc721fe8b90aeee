# A reading of the fixes to stops and retries

This covers [shell-70](../bugs/shell-70.md), [programs-16](../bugs/programs-16.md), [programs-171](../bugs/programs-171.md), [programs-77](../bugs/programs-77.md),
[programs-240](../bugs/programs-240.md), [room-200](../bugs/room-200.md), [room-201](../bugs/room-201.md), [room-202](../bugs/room-202.md) and [core-200](../bugs/core-200.md),
as they were first written. The journal's entries say what became of the faults below.

## Their tests

Fifteen of their 17 cases fail on the build from before them. The other two guard against errors of the new rules, and rightly pass on both.
All 17 passed six times of six. Seven that depend most on timing also passed four times of four beside four busy loops for each core. These fixes changed no existing test.

## What broke

Each of these passes on the build from before the fixes.

- **A SIGCONT that `sigwait` takes is not seen (programs-77).** If it follows a SIGSTOP for the real PID within a moment, another thread takes it before the agent holds that thread. The program then stays stopped.
- **Any signal from `vp` ends the watch for SIGCONT (programs-77).** The agent awaits a new state after each such signal, and the daemon sends none for a stopped process. So after a SIGWINCH, say, a SIGCONT for the real PID does nothing.
  This hides another fault: without it, a lapse of the lease would by the code also undo a later `vp kill -s STOP`.
- **A lapse of the lease continues a program that was stopped through its real PID (programs-77).** The entry gave this as a cost. But a stop by SIGTSTP used to outlast a lapse, as it would on Linux.
- **A frame that has been moved is not tried again under `make -j` (room-200).** `make` gives all its recipes but one an empty pipe as stdin, and any pipe forbade the retry, though nothing could have been read from it.
  So it was in `list | while read`, and for a log that a real program at its home also wrote.
- **A frame with `>log 2>>log` is not tried again (room-201),** with no move at all. A file that had grown through another description was taken for one in which the attempt had gone back.
- **`vp attach` continues a job that `vp kill` had stopped (core-200),** if a drain had left its silent client behind. The entry admitted this.

## What held

- `vp cluster pause` signals only daemons, and the fault tests add only spawners, agents and clients. None of them signals a program's real PID, so the new rule does not touch them. The tests of the fence pass.
- A node's processes and its five programs were all stopped for 0.05, 0.5 and 3.3 s, in either order, and then all were continued, or only the daemon. No program stayed stopped, and their parent was told of no stop.
  The same held for the whole group of a `vsh` that ran outside a cluster.
- Programs that were blocked on another node's pipe, in a sleep, in `wait` or on a lock were stopped and continued through their real PIDs. So was a script whose child ended meanwhile.
- A moved frame was tried again with a log of its own, with the job's output, and beside a shell that read on in a list. An unmoved one was, with a shared log or an unread pipe.
- Three clients in turn took a job after Ctrl-Z, and each continued it. So did the death of a detached job's stopped client. A job that `vp kill` had stopped after `fg` stayed stopped when it was attached.
- A script saw its children's own stops after five stops of its whole job, and none of those five.
- 600 children that `clone` had made with no exit signal were stopped or killed as they executed a program, and each was collected.
- `F_GETLK` named the holder of a read lock and of a write lock on another machine, also when that had forked or was stopped.

The fixes of programs-171 and room-202 were only read, and run through their own cases.
