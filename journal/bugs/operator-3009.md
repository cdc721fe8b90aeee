# operator-3009: the history shows a shell function's arguments to every user

The history shows every user the arguments of a shell function under `need`, which `vp ps` does not.

**Found by** an independent test of the operator's tools.

**Cause.** An attempt is recorded with the expanded words of `need`, while `vp ps` lists the shell that runs the function.

**Not tried.** Leaving a function's arguments out is one line in `Waiter::command_words`. But then `vp frames` and `vp failures` could not say which frame `need render_frame 12` was, and scripts that read `command` would break. A mend must show them to the job's user and to operators alone, and the history's files are open to all. `vp ps` shows them too, while the need is queued.

**Open.** The case `functions-arguments-are-not-in-the-public-history` asks for the right result, and is expected to fail. It fails on 0.3.0 too.
