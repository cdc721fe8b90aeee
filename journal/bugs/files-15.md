# files-15: a drained and stopped node, or a retry, cost a job its home

The job found the artist's files missing, left its output elsewhere, and exited 0.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** Home was a node: the origin of the job's ID.

**Fix.** Home is a machine. It is part of the job, and of the plan for running it again. What cannot be brought because no node is up there forbids status 0.

**Shown by** `job-keeps-its-machines-files-when-a-drained-node-stops`, `retried-job-leaves-its-files-where-it-began`.

**Cost.** The stored plan has a new field, so a job that an older version began is not run again. A detached job that leaves local files while its home machine
is down now ends with status 1.
