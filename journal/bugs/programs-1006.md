# programs-1006: a lock folder in `/dev/shm` admits several frames at once

**Open.** **Found by** an independent test of real programs.

Each machine has its own `/dev/shm`, and only a file that is *left* on another machine fails the job. A lock that is made and removed again is noticed by nobody.

**What failed.** [A mend](../paths/claim-names-in-dev-shm.patch) had a node claim each top-level name, by the protocol of folders' locks. An exclusive creation gave `EEXIST` if another machine had the name, and any other use went there.
Locks then worked, but frames that each ran `mkdir -p /dev/shm/render/$n` failed ([programs-3600](programs-3600.md)) or gathered on one machine ([programs-3601](programs-3601.md)). That is commoner, so it was taken out.
The patch leaves out a few declarations. We had wrongly guessed that frames seldom share a top-level name. A mend must let a folder be on several machines, and claim each name below it too.

`frames-take-turns-at-each-kind-of-lock-in-dev-shm` asks for success. The case is `frames-take-turns-at-a-lock-in-dev-shm-or-fail-aloud`.
