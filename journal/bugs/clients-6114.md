# clients-6114: vsh passes over a sleep or setsid of the user's own

Found by an independent test of the clients.

`vsh` runs its own `sleep`, `setsid` or `need` though the user has another first on `PATH`, which `command -v` names.

**Cause.** `load_program` (`src/shell/run/programs.cc:140`) goes by the bare name before it searches.

**Fix.** `vsh` stands in for `sleep` and `setsid` only if `PATH` has no other ahead of `/usr/bin` or `/bin`. `vp run` looks once for the `PATH` that it submits, so a shot's sleeps need no agent. `need` and `vsh` are the shell's own, as builtins are, and the manual says so. Also `own-sleep-on-the-submitters-path-is-run`.

**Test.** `own-sleep-on-the-path-is-run`.

**A regression, caught by `e2e_agents`.** At first the digest was of the whole of `PATH`, to which the daemon adds the folder of `need`. So unless `vp`'s folder was on it already, as it is in every case, each `sleep` had an agent search for it. The digest now covers only the folders that come before the system's.
