# known-28: three things that were not defended between users

**Found by** the authors, who recorded them in SECURITY.md. One half of the first is mended. The rest stays open, and none of it gives a wrong answer.

## A revoked ticket's jobs

**Mended:** they could start others. A job now bears its ticket's stamp, which its plan keeps and the jobs that it starts inherit (`daemon/ticket_jobs.h`).
A node knows only that a caller descends from a spawner, since a job's orphans lose their agent. So it refuses every caller in a job of that user's while it has a job with a revoked stamp.
After a revocation, a caller under another node's spawner is sent on to its own. The test is `job-of-a-revoked-ticket-starts-no-other-job`.

**Left:** they run on. A revocation voids all of a user's tickets, and nothing tells a thief's job from the owner's. To kill them would end her night's renders, and break the promise that a connected client sees its job to the end.
Nor would it end the theft, since a job is no sandbox, and may have left a key in her home folder. So the operator chooses, with `vp jobs` and `vp kill`.

## A local user can keep a stopped node from starting

**Left.** The node fails, and its log says why. The case is `node-starts-though-a-user-has-tried-to-take-its-port`. A node needs its TCP and UDP port, and two abstract names for UNIX sockets. Each way below was weighed by reading, and none was built.

| Way | Trouble |
|---|---|
| A port below 1024, which `vp cluster plan --port` can give already | Anybody may take an abstract name. It would pass the case and mend nothing |
| Those sockets as files in root's folder | A job finds its farm by the abstract name just because it may have mounted over that folder |
| Another port or name if the usual one is taken | Firewalls, tickets and running jobs know the usual ones |
| A socket unit holds them all | Calls to a stopped node are then accepted and not answered, so clients wait where they now turn to another node, and any caller starts a node that the operator has stopped. It also does nothing without systemd |
| A small process of root's binds them all without listening, and hands them to each daemon | It would work, and refuse calls as a stopped node does. It is one more service, which must run from boot and outlive `systemctl stop` and upgrades. So this part has a fix, which is costly |
| The daemon kills the holder | That may be an innocent server |

## Writes that count as root's

In root's job, a program that has dropped root makes far writes with its own rights ([core-90](core-90.md)). But a file server goes by the rights with which the file was opened.

- If root opened the file, that is the same on Linux.
- **Left:** if the program opened a shared log for appending, its keeper opens it again as the job's user, who is root. The program gains no access, since its own open had to succeed, and setuid bits are taken. On a server that does not squash root, it can pass a quota.

To open it as the program would need its groups, and a right to the whole path, at each later handover and inheritance, where root's other programs may share that opening. To refuse the open would fail `su artist -c 'render >>log'`.
This has no case, which would need a real file server with quotas.
