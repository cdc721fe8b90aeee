# checks-3: `make test-sanitized` could not see UBSan's reports from daemons or agents

With g++ 12's shared runtimes, UBSan ignores `log_path` and writes to the standard error. So `tools/with-sanitizer-reports` found no file, and a cluster survives a daemon's death.

**Found by** an independent review of version 0.2.0 (f0d7619).

The sanitized build now links both runtimes statically. No test holds it to that. It is built with `-O1 -g1`, and `make test-sanitized` now runs the unit tests first.

**What was run.** Everything builds. These passed with no report: eleven of the fourteen unit programs, fourteen files of e2e, four of native, and a short campaign with its false clocks.
Native `agent` and `hosting` made no report, but one test of each failed, because their process group was outside their PID namespace. Those pass in a session of their own.
A first campaign was ended by hand, since each move of a sanitized `witness` took many seconds. That program is now built without sanitizers.

**What was not.** The unit programs `streams` and `room` were ended for lack of time, after 16 and 6 minutes of processor time and with no report. `membership` and the other files of e2e and native were not run.
[A later run](../long-runs.md) had all of them, with no report and one failure. So `make test-sanitized` has still not been seen to pass in full.
