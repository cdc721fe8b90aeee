# operator-3009: the history shows a shell function's arguments to every user

The history shows every user the arguments of a shell function under `need`, which `vp ps` does not.

**Found by** an independent test of the operator's tools.

**Cause.** An attempt was recorded with the expanded words of `need`, and `vp ps` showed them while it was queued.

**Fix.** A function's arguments are shown as `...`, unless they are whole numbers. To leave out all would have left `vp failures` unable to say which frame `need render_frame 12` was. To show them only to the job's user would take a secret for each user, since the history's files are open to all.

**Cost.** A secret that is only digits is still shown. Other arguments need `--name` to be told apart.

**Test.** `functions-arguments-are-not-in-the-public-history`.
