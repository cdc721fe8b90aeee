# programs-1006: a lock folder in `/dev/shm` admitted several frames at once

**Found by** an independent test of real programs.

**Cause.** Each machine had its own `/dev/shm`, and only a file that was *left* on another machine failed the job. Nobody noticed a lock that was made and removed again.

**Fix.** A node claims each name directly in `/dev/shm` before it makes it or takes it for missing, by the protocol of folders' locks (`ties/locks.h`). A claim is held while the name exists.
A call that makes only a new name gives `EEXIST` if another machine has it. Any other goes to that machine.

To move for every call was rejected: a need would wait for room on the holder's machine, long after the lock was free.

**Tests.** `frames-take-turns-at-a-lock-in-dev-shm-or-fail-aloud`, `frames-take-turns-at-each-kind-of-lock-in-dev-shm` and `frame-finds-what-another-machine-has-in-dev-shm`.

**Cost.** A round trip to a coordinator for each new name. Frames that relied on having one name each on their own machines now share it, as they would on one machine, unless it is in `untied_names`.
What remains is [programs-3100](programs-3100.md).
