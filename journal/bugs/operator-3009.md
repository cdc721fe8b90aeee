# operator-3009: the history shows a shell function's arguments to every user

The history shows every user the arguments of a shell function under `need`, which `vp ps` does not.

**Found by** an independent test of the operator's tools.

**Cause.** An attempt is recorded with the expanded words of `need`, while `vp ps` lists the shell that runs the function.

**Open.** The case `functions-arguments-are-not-in-the-public-history` asks for the right result, and is expected to fail. It fails on 0.3.0 too.
