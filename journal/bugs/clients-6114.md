# clients-6114: vsh passes over a sleep or setsid of the user's own

Found by an independent test of the clients. **Open.**

`vsh` runs its own `sleep`, `setsid` or `need` though the user has another first on `PATH`, which `command -v` names.

**Cause.** `load_program` (`src/shell/run/programs.cc:140`) goes by the bare name before it searches.

**Test.** `own-sleep-on-the-path-is-run`.
