# operator-1206: no job started once a cleaner had removed `var-tmp`

Found by an independent test of the operator's tools.

Every job died with 137, while `vp nodes` showed all as up.

**Cause.** The folder was bound once, and a mount of a removed folder cannot be copied into a job's namespace.

**Fix.** A thread looks at both folders every 2 s, and makes and mounts one that is gone. Starting the daemons again was rejected, since all would do so at once and end every job.
A scratch is now known by the inode of `tmp` alone, so that a node that joins later agrees with the others. The advice on ageing now spares both folders, and `history`.

If `tmp` itself is removed, jobs run again, but later nodes disagree: [operator-1101](operator-1101.md).

**Tests.** `jobs-run-after-the-scratch-was-aged`.

**Cost.** A thread in each daemon of a farm, and one request a second to the file server.
