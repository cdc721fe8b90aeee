# fixes-10105: a frame's own signals were taken for signals from outside

A frame failed for closing its helper's terminal, as pexpect does, or for ending a sandbox with a helper in it.

**Found by** an independent test of the fixes.

**Cause.** A terminal's signals have no sender. And a SIGKILL inside a PID namespace does not pass through the core, so it was taken for the machine's.

**Fix.** The signals of a terminal that the job has made count only if they reach the need's command. Inside such a namespace a SIGKILL counts only if the kernel has killed something for memory. A helper that is ended by `vp kill`, or by its `ulimit -t`, still fails its frame.

**Tests.** `frame-may-close-its-own-helpers-terminal`, and `frame-whose-renderer-its-machine-kills-is-not-done` for the other side.
