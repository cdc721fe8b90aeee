# The limits that version 0.2.0 admitted

The documents and the journal of version 0.2.0 (f0d7619) admitted sixty limits, which a review numbered K1 to K60. Some entries in [the bugs' journal](bugs) use those numbers.
To admit a limit does not mend it, so this page says what became of each.

- **Mended** means that a fix has a test. The bug's entry has the cause, and often more tests than are named here.
- **No bug** means that no promise is broken, for the reason that is linked.
- A **known issue** is in the README, and `tests/cases/open.txt` names its test, which is expected to fail.
- **Still shows** means that we staged it on the real programs of 7e866212, and that it was then neither mended nor a known issue. Each such run was repeated, and passed without its trigger.
- **Not staged** means that it has only been read or reasoned about.

| Limit | What it was | What became of it |
|---|---|---|
| K1 | An appended line vanished with its log's node, and the job gave 0. | **Mended** in [streams-8](bugs/streams-8.md): `identical-line-is-not-lost-with-a-logs-node`. Such an append now fails although the line is there, which is the **known issue** [promises-1](bugs/promises-1.md). |
| K2 | SQLite in WAL mode, or any file that is mapped for writing, lost data across machines. | **Mended** for one job's database in [files-21](bugs/files-21.md): `committed-rows-stay-in-a-wal-database`. Two jobs that were started on one machine kept 30 rows of 60, which was mended in [files-420](bugs/files-420.md). It **still shows**, with status 0, for frames that map one file with no lock, which kept a quarter of a picture. That is the **known issue** [files-230](bugs/files-230.md). |
| K3 | A subreaper missed the zombies of a lost parent. | **Mended** in [core-5](bugs/core-5.md): `subreaper-gets-the-zombies-of-a-lost-parent`. |
| K4 | A job's status could be lost with etcd's disks. | **Mended** for a copied disk in [membership-17](bugs/membership-17.md): `status-survives-one-etcd-machine-put-back-from-a-snapshot`. A snapshot that is the same bit for bit is the **known issue** membership-17. A false `vouch`, the return of all disks, and a second failure during a replacement were **not staged**. |
| K5 | `vp wait` gave 0 although output may have been lost. | **Mended** in [core-60](bugs/core-60.md): `LineOnADeadNode.IsPassedBySigkillWithANotice`. That it can now give 1 where nothing was lost is the **known issue** [promises-41](bugs/promises-41.md). |
| K6 | A notice could die with its node. | **Mended** in [core-61](bugs/core-61.md): `orphan-lost-with-all-coordinators-is-told-of`. The loss of the job's origin too is the **known issue** core-61. The false blame of a node that dies just after an orphan's exit was **not staged**. |
| K7 | Bytes that were kept for a killed reader went to nobody. | **No bug**, as [streams-50](bugs/streams-50.md) argues. We staged it with a stopped client: the killed shell took only the line that it had asked for, as on Linux, and the other reader got the rest. |
| K8 | A timerfd's expiry could be lost in a move. | The **known issue** [moves-51](bugs/moves-51.md). |
| K9 | A late retry of a kill was delivered twice, or reached a number's next owner. | **Mended** in [limits-4](bugs/limits-4.md): `kill-retried-much-later-is-not-delivered-twice` and `repeated-kill-spares-the-next-owner-of-its-number`. What is left is the **known issue** limits-4. |
| K10 | A dead process's output followed the report of its death. | **Mended** in [core-16](bugs/core-16.md): `dead-processs-line-does-not-follow-its-death`. |
| K11 | A client that had reconnected showed a death up to 21 s late. | **Mended** in [core-15](bugs/core-15.md): `reconnected-client-hears-of-a-death-amid-other-failures`. |
| K12 | Ctrl-C sent the wrong signal under real shells. | **Mended** in [limits-5](bugs/limits-5.md): `ctrl-c-tells-a-real-shells-background-from-its-trap`. Two rare forms are the **known issue** limits-5. |
| K13 | A process was left stopped in an orphaned group. | **Mended** in [core-20](bugs/core-20.md), with the scenario `brief-anchor`. |
| K14 | A group stayed stopped if its stopper died inside that `kill`, and a hang-up came after the report. | **No bug**, as [a reading of the core's limits](readings/core-limits.md) argues. We staged a stopper that dies inside `kill`, after a member was seen to be stopped, and the group was hung up. The loss of an anchor on another node in the same moment, the fork whose node dies, and a SIGCONT between the report and the hang-up were **not staged**. |
| K15 | An innocent reader was killed for lost input. | **Mended** for a dead writer's bytes in [streams-27](bugs/streams-27.md): `dead-writers-lines-end-in-an-end-of-file`. A pipe that was lately exposed is the **known issue** [streams-117](bugs/streams-117.md). A loan whose count had stalled was **not staged**. |
| K16 | A file that a real program at its home was reading did not outlive that node. | The **known issue** [streams-73](bugs/streams-73.md). |
| K17 | A shared folder's device number changed in a move. | **Mended** in [limits-1](bugs/limits-1.md): `archive-is-whole-though-tar-is-moved` and `runsvdir-keeps-its-services-when-it-is-moved`. |
| K18 | On a mount with local locks, a lock kept out nobody on another machine. | **Mended** in [files-54](bugs/files-54.md): `lock-on-a-file-server-holds-among-machines`. An inherited descriptor is the **known issue** [files-87](bugs/files-87.md). A record lock that begins past the first byte, as SQLite's do, was mended in [files-223](bugs/files-223.md). It **still shows** for two jobs of one machine that lock one file, which is the **known issue** [files-222](bugs/files-222.md). |
| K19 | A real program read another machine's local file in silence. | **Mended** for a name that is missing in [files-55](bugs/files-55.md): `frame-reads-an-older-file-that-its-environment-names`. That a machine's own older file is read is **no bug**, and nor is a tie for good past 65,536 things, which was not staged. A link in a pattern is **mended** in [files-224](bugs/files-224.md), and one in a late argument or in the text of `sh -c` is the **known issue** [files-233](bugs/files-233.md). A script that polls for its running child's file in `/tmp` still waits for ever, and frames that take turns by `mkdir` there all get in, which is the **known issue** [files-229](bugs/files-229.md). |
| K20 | Another node's file looked like a pipe. | **Mended** in [streams-23](bugs/streams-23.md), [programs-74](bugs/programs-74.md), [streams-18](bugs/streams-18.md) and [programs-73](bugs/programs-73.md): `dev-stdin-of-a-far-file-is-that-file` and `program-can-count-the-bytes-in-a-far-pipe`. The first three also name **known issues**, as does [streams-16](bugs/streams-16.md). That `sendfile` and `splice` give `EINVAL` is the **known issue** [programs-241](bugs/programs-241.md). |
| K21 | A write after `wait` succeeded where Linux gives SIGPIPE. | **Mended** in [promises-12](bugs/promises-12.md): `write-after-wait-finds-its-reader-gone-while-a-node-is-silent`. A lost reader is the **known issue** promises-12. A shell that had closed its end earlier let no write through in 300 tries. A closed `head` whose news comes only by a signal was **not staged**. |
| K22 | A real program's handlers could nest, and a signal could pass a write. | **No bug**, as [programs-6](bugs/programs-6.md) argues, since Linux does both. Signals that overtook each other among threads are [programs-78](bugs/programs-78.md). |
| K23 | A blocked group signal came after its effects, in `epoll_wait` and its kin. | **No bug**, since only the document was stale ([programs-6](bugs/programs-6.md)): `blocked-group-signal-is-pending-before-its-effects`. `sigtimedwait` and `semop` were **not staged**. |
| K24 | SIGCHLDs merged in a full queue. | It **still shows** for stops and continues: 80,000 ran a trap 65,536 times. [A reading](readings/core-limits.md) holds that to be no bug, since there is no sender to refuse. The merging at a user's limit of memory was **not staged**. |
| K25 | Only eight subreapers were known, and a new one was known late. | The second is **mended** in [core-71](bugs/core-71.md): `subreaper-gets-an-orphan-that-is-made-as-its-call-returns`. The first is the **known issue** [programs-76](bugs/programs-76.md). |
| K26 | `setpgid` refused a lost child, and `getppid` could name a dead parent. | The first is **mended** in [core-72](bugs/core-72.md), with the scenario `regroup-lost-child`. The second is **no bug** by [reasoning](readings/core-limits.md), and was not staged. |
| K27 | `vp migrate` has a fifth answer. | **No bug**, since [each of the other four could be wrong](move-turns.md#two-limits-that-are-no-bugs). |
| K28 | Progress counts could be wrong after a failure. | The bug [room-72](bugs/room-72.md), since mended. |
| K29 | `lsof`, `fuser`, inotify, `F_GETLK` and `SO_PEERCRED` missed other machines. | The first three now fail the job: [files-86](bugs/files-86.md) and [files-85](bugs/files-85.md). `SO_PEERCRED` is right: `server-knows-the-pid-of-a-client-from-another-machine`. `F_GETLK` now sees the lock ([files-54](bugs/files-54.md)), and names its holder ([programs-240](bugs/programs-240.md)). |
| K30 | Small things changed in a move, and `vsh` dropped an alarm. | **Mended** in [moves-52](bugs/moves-52.md), [moves-20](bugs/moves-20.md), [programs-12](bugs/programs-12.md), [programs-13](bugs/programs-13.md) and [programs-71](bugs/programs-71.md): `moved-program-hears-of-an-edge-once` and `alarm-survives-the-start-of-a-script`, among others. The first of those argues that timeouts which last longer are **no bug**. The refusal of a move that would make the clock jump was **not staged**. |
| K31 | `vsh` differed from POSIX in silence. | **Mended** in [shell-1](bugs/shell-1.md), [shell-70](bugs/shell-70.md), [shell-71](bugs/shell-71.md), [shell-73](bugs/shell-73.md) and [programs-10](bugs/programs-10.md): `shell-stays-in-a-directory-that-is-renamed` and `shell-finds-itself-in-proc-self`, among others. The first and the last also name **known issues**, as does [programs-77](bugs/programs-77.md). The order of expansions is [no bug](readings/core-limits.md). That on some FUSE mounts a script whose folder is renamed overwrites another folder's file is the **known issue** [shell-240](bugs/shell-240.md). |
| K32 | Deep local paths held the daemon. | **Mended** in [security-21](bugs/security-21.md): `command-with-deep-local-paths-kills-no-node`. |
| K33 | A script's text was charged to nobody. | **Mended** in [security-20](bugs/security-20.md): `long-scripts-sent-by-a-client-kill-no-node`. |
| K34 | A flooded node answered nobody, and calls gave 75. | **Mended** in [limits-10](bugs/limits-10.md) and [limits-12](bugs/limits-12.md): `flood-of-group-signals-deafens-no-node` and `kill-of-a-busy-group-is-slow-but-does-not-fail`. |
| K35 | A daemon with no processor for 4 s is declared dead. | **No bug**, as [membership-70](bugs/membership-70.md) argues, since nobody can tell it from a crash. It was **not staged**. |
| K36 | A broken invariant ends the node, and five had no assertion. | **Mended** for exceptions in [security-84](bugs/security-84.md), and the assertions are [checks-11](bugs/checks-11.md). To stop is [no bug](readings/core-limits.md) unless a user can bring it about, as in [shell-18](bugs/shell-18.md). The two races were **not staged**. |
| K37 | Scripts run inside the root daemon. | This is a risk, and no memory error is known. It was **not staged**, and the sanitized tests have not passed in full ([checks-3](bugs/checks-3.md)). |
| K38 | A user can take a stopped node's port, and a confined root was taken for a true one. | The second is **mended** in [membership-70](bugs/membership-70.md): `root-without-capabilities-gains-none-from-another-pid-namespace`. That entry argues that the port, the OOM killer and limits by account are **no bug**. Those, and the allowance that a machine's users share, were **not staged**. |
| K39 | Revocation ends no jobs, and a program might escape the fence. | **No bug**, as [membership-70](bugs/membership-70.md) argues. It was **not staged**. |
| K40 | One job's signals slowed another's `setsid`. | **Mended** in [limits-9](bugs/limits-9.md): `finished-jobs-signals-slow-no-other-job`. |
| K41 | Opening a sibling's FIFO waited for ever. | **Mended** in [files-19](bugs/files-19.md): `fifo-of-a-running-frame-can-be-opened`. Programs that are tied to two machines are the **known issue** files-19. |
| K42 | A dead owner's robust mutex was not handed on. | The **known issue** [programs-17](bugs/programs-17.md). |
| K43 | A node kept 45 idle agents. | **No bug** of vproc's. The test's false clock had stopped the daemon's timers, which [checks-10](bugs/checks-10.md) mends. |
| K44 | Nodes with no data path hung the farm. | **Mended** for idle and switched-off nodes in [membership-7](bugs/membership-7.md): `ctrl-c-returns-beside-a-machine-of-three-nodes-without-tcp`. Busy ones are the **known issue** membership-7. That a node three relays away is removed is the **known issue** [membership-300](bugs/membership-300.md). A box that acknowledges TCP and drops it was **not staged**. |
| K45 | A stalled page or folder held up a job's other programs. | It **still shows** for a page that is evicted during a write to a conduit, in three runs of three, which is the **known issue** [streams-237](bugs/streams-237.md). A page that was absent beforehand held up nobody. The stall in an exec, and stalls in over a hundred folders, were **not staged**. |
| K46 | Overlapping faults starved whatever needs a settled view. | **Mended** for Ctrl-C and a job's end in [core-14](bugs/core-14.md): `ctrl-c-returns-while-other-machines-fail`. Listings and room still wait, which that entry holds to be **no bug**, since it costs only time. |
| K47 | A job waited for a stopped client, and Ctrl-Z did not always give a prompt. | SIGKILL is **mended** in [core-12](bugs/core-12.md), and the job now says that it waits ([core-19](bugs/core-19.md)). It **still shows** that a pipeline holds up a neighbour's exit until the client runs again, which costs only time, and that Ctrl-Z cannot stop a command that waits for a FIFO, as in dash. The frozen program, and Ctrl-Z while etcd is away, were **not staged**. |
| K48 | Several hangs and slow trials were never explained. | They were **not staged**, since no way to repeat them is known. They remain unexplained. |
| K49 | Over 1,000 moves of one process could starve, and `vp cluster down` could wait for ever. | The first is [no bug](move-turns.md#two-limits-that-are-no-bugs): 4,500 at once all succeeded. The second was given a limit in 48a8082, and was **not staged** again. |
| K50 | No death is reported while etcd has no majority. | The **known issue** [membership-18](bugs/membership-18.md). A slow report when coordinators change is **mended** in [membership-9](bugs/membership-9.md). That a rebooted member of etcd waits for both others costs only time, and [guards against an old disk](old-disks.md). |
| K51 | A small side of a partition killed the large one. | **Mended** for one coordinator and a short cut in [membership-3](bugs/membership-3.md): `farm-survives-a-cut-of-its-udp-to-all-coordinators`. The rest is the **known issue** membership-3. |
| K52 | Stopping a drained node cost a job its start. | **Mended** in [limits-13](bugs/limits-13.md): `stopping-a-drained-node-costs-no-job-its-start`. |
| K53 | A stopped client could lose its job, and an exited one was missed late. | **Mended** in [limits-14](bugs/limits-14.md) and [terminal-70](bugs/terminal-70.md): `stopped-client-keeps-its-job-when-its-node-dies` and `job-is-hung-up-when-a-client-without-a-node-is-killed`. A Ctrl-Z of over a day, and a slow link after an outage, were **not staged**. |
| K54 | Some moves are refused, so that a drain cannot finish. | **No bug**, as [moves-52](bugs/moves-52.md) argues: each refusal gives its reason, and the program runs on. |
| K55 | Shares were not equal. | The user with no licences was **no bug**, but a wrong measure ([room-55](bugs/room-55.md)). Starved needs are **mended** in [room-74](bugs/room-74.md) and [room-75](bugs/room-75.md). In one run of 70 s on eight real nodes, of which one was killed, three users with unlike frames finished 648, 664 and 672 core-seconds. The [simulator's spreads](../docs/internals/matcher.md#a-farms-day) of up to 47% over a short day remain, and a whole real day was **not staged**. |
| K56 | Memory limits were soft. | **Mended** for a memfd in [limits-15](bugs/limits-15.md): `need-is-held-to-its-memory-in-a-memfd`. Named files in `/dev/shm` are the **known issue** [room-73](bugs/room-73.md). A brief program, memory from before the cgroup, cgroup v2 and a daemon without `CAP_SYS_NICE` were **not staged**. |
| K57 | `vp jobs` missed some deadlocks of needs. | **Mended** in [limits-16](bugs/limits-16.md) and [room-71](bugs/room-71.md): `stuck-pipeline-of-needs-says-what-it-waits-for` and `needs-that-meet-at-a-fifo-say-what-they-wait-for`. A holder that polls is still not named, which was **not staged**. |
| K58 | Without root, `/proc` is the machine's. | `vsh` now fails aloud, and a real program's look fails the job too: [limits-6](bugs/limits-6.md). An autofs mount that is not shared was **not staged**. |
| K59 | `kill(-1)` signalled its caller, and a lock outlasted its holder. | **Mended** in [programs-30](bugs/programs-30.md): `kill-of-all-spares-its-caller` and `lock-is-free-for-a-stranger-once-its-holders-exit-is-reported`. The second **still shows** if the file server takes over a second to close the file, which is the **known issue** [files-236](bugs/files-236.md). |
| K60 | A new farm had one coordinator at first. | **Mended** in [membership-50](bugs/membership-50.md): `NoViewOfANewClusterHasThreeMembersAndFewerCoordinators`. Real farms of three also ran a job each time that we killed their first node as soon as they were up. |

## Other differences that we staged

The documents describe these as differences. Both still showed on 7e866212, and neither was a known issue.

- Two hard links that a frame leaves in `/tmp` reached its parent as separate files, and the job gave 0. [files-225](bugs/files-225.md) has mended that.
- A job that closes its stdout gives its reader no end of file until `vp run` exits, so one that then waits for that reader hangs ([streams-231](bugs/streams-231.md)).

A trap that waits for a builtin's blocked write is no bug, since dash's does too.

## What was admitted as never run

| What | What became of it |
|---|---|
| The sanitized tests in full, and the preset `coverage` | Both were mended in part and run in part ([checks-3](bugs/checks-3.md), [checks-5](bugs/checks-5.md)). Neither has been seen to pass in full. |
| Drains, stops and revoked tickets under random faults | [The check of every promise](promise-runs.md) now has these, and says which promises it judges only in part. |
| A read of a kernel pipe that waits for a silent client, and a conduit's stalled page | They are staged above, as K7 and K45. |
| A real NFS server, cgroup v2, a node that hangs on its own disk, a machine that is really out of memory, unlike processors or kernels, and clocks of unlike rates on real daemons | They were **not staged**. The file server in every run above is a FUSE program that imitates one. |
| The rest: the long campaigns, real machines and the package on the final source, the other things that had met no random faults, and the other paths that had no test | They were **not staged** for this page. [The promises](../docs/internals/checks.md#what-nothing-checks) list what nothing checks. |
