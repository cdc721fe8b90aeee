# shell-70: a script that had once been stopped never saw a child stop again

Under `set -m`, its `wait` hung for a stopped child. A stop of the whole job must not end a script's waits, and the shell kept that rule for the rest of its life.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

It now keeps the rule only until it forks while it has no living child. The case is `script-that-was-stopped-sees-a-later-child-stop`.

A first attempt passed over only the stops that the shell found when it was continued. But a report can come later than that, and then `wait` gave 147 after `vp kill -s STOP --job` and `CONT`.
It was undone. `StoppedJob.ALateReportOfAStopEndsNoWait` shows that.

A `SIGSTOP` that is sent to the shell alone no longer brings the rule into force. The case is `script-sees-a-child-that-stopped-while-it-was-stopped`.
A stop of the job that finds the shell stopped already still does. At first that was missed, and `wait` gave 147: `stopped-script-waits-through-a-stop-of-its-whole-job`.

That left a script that had had a living child ever since its job was stopped, since it could not tell a late report of that stop from the report of a new one.
A report now says whether the signal may have gone to the parent too: it was sent to the job, to a session, or to a group that both are in. A shell that has been stopped passes over those stops alone, and `jobs` still shows them.
The tests are `script-sees-a-child-stop-after-its-whole-job-was-stopped` and `StoppedJob.OnlyAChildsOwnStopEndsAWait`.

It costs one more byte in a child's report, and in the image of a process and of a shell's job.
