# operator-1008: a job's next attempt failed where a mount was missing

Found by an independent test of the operator's tools. With its model gone, the next attempt began on a machine that lacked the project's mount, and ended with 126.

**Cause.** That machine stood in as the model, and a model that lacks a mount means a job that was submitted in a bare folder.

**Fix.** A later attempt moves to a machine that has the mount.

**Tests.** `next-attempt-passes-over-a-machine-that-lacks-the-projects-mount`.
