# limits-6: without root, `/proc` said in silence that a living child had ended

With no `/proc` of the job's own, vsh looked a cluster PID up in the machine's. That is now an error which is never taken for "no such file": it names the cause, and the status is not 0. Test: `proc-has-the-jobs-child-without-root`.

**Found by** an independent review of version 0.2.0 (f0d7619), which staged what was already on record as a limit.

**Refused aloud** for real programs too. To see their looks takes a trap on every `stat`, `access` and `open`, as a farm has anyway. A job that has no `/proc` of its own now pays that. A path that names a cluster PID there
still finds nothing, but the job says why and does not exit 0: `real-shell-finds-its-child-in-proc-without-root`. So does a listing of `/proc`, as by `ps` or `pgrep`, which used to get only a warning: `ps-finds-a-scripts-child-without-root`.

`pidof` enters `/proc` and lists `.`, so it slipped by a rule that read only the path as given. A relative path is now joined to its folder first, `readlink` and `chdir` count as looks,
and so does a pattern that `vsh` matches in `/proc`: `pidof-finds-a-scripts-child-without-root`. A user's own link to `/proc` is not followed.

**Open.** On a cluster that was started without root, `/proc`, `ps` and `pgrep` do not find a job's processes, and a job that looks fails.
The cases `script-sees-its-living-child-in-proc-without-root` and `programs-see-a-living-child-in-proc-without-root` ask for the right result, and are expected to fail.
