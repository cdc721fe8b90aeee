# checks-3: `make test-sanitized` could not see UBSan's reports from daemons or agents

With g++ 12's shared runtimes, UBSan ignores `log_path` and writes to the standard error. So `tools/with-sanitizer-reports` found no file, and a cluster survives a daemon's death.

The sanitized build now links both runtimes statically. No test holds it to that, and the sanitized build has not been run since the change.
