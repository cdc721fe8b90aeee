# streams-3507: a will delays the report of a dead daemon

**Found by** an independent test of the fixes to streams and real programs.

**How it showed.** A daemon's death on a living machine is reported after about 4 s, and not at once, if its programs had many GiB of files mapped for writing.

**Cause.** The spawner waits for all its children before it exits (src/spawner/spawner.cc:112), and the executor of a will, which reads every mapped file, is one of them.

**Tests.** `dead-daemon-is-reported-at-once-though-its-program-had-mapped-large-files`.
