# keeper-9316: a kept frame escapes its niceness and its limits

**Found by** an independent test of kept frames, and by one of the guards between users. It ran at niceness 0 and lost `chrt --idle`. Its fork loop took all of a machine's processes. Once its first thread had ended, it had no limit on memory.

**Cause.** The niceness and the policy were not passed on. `pid_max` was read inside the frame's PID namespace, which has its own. A zombie's `status` shows no memory.

**Fix.** Both are passed on, the daemon reads `pid_max`, and the meter reads a living thread.

**Tests.** `kept-frame-runs-as-nicely-as-other-programs`, `kept-frames-fork-loop-leaves-processes-for-others`, `kept-frame-whose-first-thread-has-ended-is-held-to-its-memory`.
