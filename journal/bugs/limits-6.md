# limits-6: without root, `/proc` said in silence that a living child had ended

With no `/proc` of the job's own, vsh looked a cluster PID up in the machine's. That is now an error which is never taken for "no such file": it names the cause, and the status is not 0. Test: `proc-has-the-jobs-child-without-root`.

**Found by** an independent review of version 0.2.0 (f0d7619), which staged what was already on record as a limit.

**Still open.** The script fails, and does not get the answer. A real program's own look at `/proc/PID` still finds nothing, since seeing it would take a trap on every `stat` and `open`. `real-shell-finds-its-child-in-proc-without-root` shows it. This is also K58.

A user sees: On a cluster that was started without root, a real program does not find its job's processes in `/proc`, and is not told why.
