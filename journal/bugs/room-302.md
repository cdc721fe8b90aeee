# room-302: a job that was run again lost its first node's default needs

The second attempt of a detached `--retry` job rendered without its licence. It had the default needs of the first coordinator, and not those of the node through which the job was started.

**Found by** an independent test of the operator's tools.

The plan on the job's record now has that node's defaults, so the stored plan has changed. The case is `retried-job-keeps-the-default-needs-of-its-first-node`.
