# security-567: a caller gained rights by a reused PID

A root without capabilities got root's ticket, and a job got its user's. Each connected from a process that ended, and greeted once a process with those rights had its PID.

**Found by** an independent test of the operator's tools.

**Cause.** The caller was judged at its greeting, by the bare number that the kernel had noted when it connected.

**Fix.** The process that connected must still be alive then, or root is refused and nobody else gets a ticket. Linux 6.5 names that process (`SO_PEERPIDFD`). On an older kernel the daemon opens a descriptor
for the PID as it accepts the connection, which leaves only the moments before that; no test has run on such a kernel. The case is `caller-gains-nothing-by-a-reused-pid`.

**Cost.** Three system calls for each local client, and on an older kernel one descriptor until it has greeted.
