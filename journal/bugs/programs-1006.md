# programs-1006: a lock folder in `/dev/shm` admits several frames at once

**Open,** but loud. **Found by** an independent test of real programs.

Each machine has its own `/dev/shm`, and only a file that is *left* on another machine fails the job. A lock that is made and removed again is noticed by nobody.

**What failed.** [A mend](../paths/claim-names-in-dev-shm.patch) had a node claim each top-level name, by the protocol of folders' locks. An exclusive creation gave `EEXIST` if another machine had the name, and any other use went there.
Locks then worked, but frames that each ran `mkdir -p /dev/shm/render/$n` failed ([programs-3600](programs-3600.md)) or gathered on one machine ([programs-3601](programs-3601.md)). That is commoner, so it was taken out.
The patch leaves out a few declarations. We had wrongly guessed that frames seldom share a top-level name. A mend must let a folder be on several machines, and claim each name below it too.

**Why it is not right.** A lock and a scratch folder are made by the same calls. Frames that each have a whole machine may use one name for scratch, and `EEXIST` would fail them.

**Now loud.** Each name that is made there is claimed at the job's registrar, and nobody waits for the answer. If another machine has it, it is watched until it goes. If it has held no data by then, the job fails (`ties/shm_locks.h`).
That covers folders with or without a PID in them, links, exclusive files and files for `flock`. Private names, such as those of Python, Chromium and OpenMP, never meet.

**What it gets wrong.** A scratch folder that stays empty fails a sound job, and so may a file that is filled and removed within 20 ms. A lock file of over 64 bytes, or a lock folder whose holder leaves a name of its own in it, is missed. The lock does not hold meanwhile.

`frames-take-turns-at-each-kind-of-lock-in-dev-shm` asks for success, and `frames-take-turns-at-a-lock-in-dev-shm-or-fail-aloud` holds it to being loud.
