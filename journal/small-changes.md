# The small changes of 0.3.0, and of the fixes before it

[The changelog](../CHANGELOG.md) has what a user must know. This is the longer list that was kept as the work went on. Some of the earlier fixes were later replaced.

## 0.3.0

**Size**
- An overloaded farm of many machines now recovers by itself. Its nodes used to keep it busy with probes, connections and searches.
- A coordinator that loses packets is not given its seat back meanwhile, and no longer makes healthy nodes suspects.
- Hundreds of busy nodes on one machine now take turns when it is overloaded, and so are not declared dead.
- On a farm of over 256 machines, Ctrl-C crosses the network 12 times and not 17, with a fifth of the packets. A large launch sends under a third as many, and uses a little over half of the nodes.
- `vp run` says what a Ctrl-C is waiting for after 300 ms even while it searches for a node.
- `kill` with over 4,096 PIDs no longer signals a process that has taken the number of an ended child.
- A farm may have 4,080 nodes. A node now has 262,144 PIDs, and a parent is moved to another before they run out. With `--place here`, or on a single node, its fork fails there, as does a script's `&` once it has read `$!` for about 250,000 children and waited for none.
- Jobs keep their IDs. To learn where a process was born, read `origin` in `vp ps --json`, since a PID's bits have changed.

**Shared files and `/tmp`**
- On NFS 4 with default options, [a process sees every change](../docs/shared-paths.md) that came before it through a fork, wait, signal, pipe, move or lock. Frames used to read old scenes, with status 0.
- [A machine is passed over](../docs/unlike-machines.md) if it lacks a mount that a frame uses, or has another copy of any script, library or other file that a frame reads on its own disk. So is one that has such a file where the machine of submission has none, unless the need asks for a tag that the latter lacks. A job fails if it uses a shared mount that its own machine lacks.
- Calls on paths cost real programs less, and on a farm whose mounts cache nothing, [looks can run at full speed](../docs/internals/shared-paths.md#looks-at-full-speed).
- `readlink /dev/stdin` and its kin give the path of a redirected file, wherever that is open.
- A program that is started through a link, such as `/opt/current/render`, is the version that the link names where the job was submitted.
- A frame on another machine asks its model a few questions, and no longer one for each file that it reads.
- New settings: `unchanging`, `exact`, `refreshable` and `uncompared`.
- A move or a drain no longer destroys a removed file that is still open on NFS.
- All jobs share [one `/tmp` and `/var/tmp`](../docs/machines.md#temporary-files), so files there tie nobody. `/dev/shm` is the job's own. `need --local-tmp` gives a frame a `TMPDIR` on its node's disk.
- Nothing is copied between machines. A parent goes to what its child left in `local_places`, or the job fails.
- A caller reaches any job's socket on a shared path, and a need waits for room there. One that cannot go gets `EHOSTUNREACH`. A job whose two ends cannot meet at a FIFO is ended.
- Locks are the file server's, and fail on a mount that keeps them local, as a FUSE program may. Two jobs can create one SQLite database at once. A folder's `flock` and the guard on SQLite's WAL mode hold among all users.
- From Linux 6.18 on, polls cost less, and SQLite is over three times as fast on a machine whose mounts cache nothing.
- A job fails if a file changes while it has that mapped for writing on two machines, if it watches by inotify for a change that another machine makes, or if it searches descriptors that `/proc` cannot show, as `fuser` and `lsof` do on a farm. So does one that runs `ps` or `pgrep` on a cluster that was started without root.
- A file that a job removes from its `TMPDIR` lasts while a frame on another machine has it open.

**Streams**
- Real programs write to pipes and terminals with no trap, with threads or without, and glibc's `read` and `write` are no longer patched. Bulk output to the client is about four times as fast. Under bash, a pipeline's small reads are slower than before if the job's stdin is a pipe or terminal. After `vp attach` to a job that began on a terminal, its running programs' stderr comes with their stdout.
- `splice`, `vmsplice` and `sendfile` work on the job's own streams and on other nodes' pipes and files. Any program can read another's stdin through `/proc`.
- Another job may append to a log that `vp run` appends to itself, as on the file server or under `vp run make >log`, also while nodes fail. Lines used to be lost.
- Threaded programs read and write their own files at the kernel's speed, and a frame's own log is handed to its machine before it starts. With `vp run render >log`, a program on the client's node writes that file directly. `echo` under `set -e` no longer waits for each line.
- `make >log` on a second machine is no longer refused just after the first has ended.
- `O_NONBLOCK` is shared by all who hold a pipe's end, on any node.
- A drain no longer makes a hot folder take half a picture. It names the file, and waits for its close.
- After `stty noflsh`, Ctrl-C in `vp shell` keeps the rest of a paste.
- A write after `wait` has returned a pipe's last reader always brings SIGPIPE, in whichever program, and also just after that reader or the pipe has moved, or a move has been given up.
- The report of a death is not held up by later failures when `vp run` has had to change node.
- A frame recognises its redirected output even if its own mount of that file stalls.
- `poll` shows the end of the job's piped input as `POLLHUP`. `O_ASYNC` on the job's streams or a far pipe gives `EINVAL`, where it used to do nothing.
- A program on another node can use a folder that its script has open, by any call.
- A lock is free once its last holder's exit is reported, however slowly the file server closes it.
- A job may append by name to the file that is its own output, also under `vp run make >log` or when typed on the file server. Lines used to be lost.
- A file that is redirected to `vp run` is a regular file inside the job, also on a workstation.
- `/dev/null` is the real one. So `vp attach` gives no input to a job that began detached or with `</dev/null`, and shows no output that was sent there.
- A log has one keeper in the whole farm, so jobs from any machines can append to it, also by `vp run shot >>log`. `vp attach` leaves such output in its log.
- A script that reads the status of `echo` sees a full disk or a closed pipe at its client.
- What a job writes after its client has gone is kept in `vp-J.out`, and it finds no false end of its input.
- `vp run`, `vp wait` and `vp jobs` agree on a job whose client was stopped, and `vp attach` repeats no line during a stall.
- A list outlives the node where a real program had it open. Long reads of a shared file are whole. `sendfile` works to a job's output.

**Frames and needs**
- With [`reconnects`](../docs/operations.md#licence-connections), a drain moves frames that are connected to a licence server. It was tried only against a mock.
- [`need -i FILE -o FILE`](../docs/retries.md) skips a frame that an earlier attempt of the job has finished. `vp resume` runs an ended `--detach --retry` job again.
- When a `--retry` job loses its script, its running needs finish before the next attempt begins. A job that `vp attach` has taken over is run again too.
- [`need --retry N --on fail,memory,timeout`](../docs/attempts.md#retries), `need --timeout S` and `need --evict SIGNAL:SECONDS`. `vp run` says when a need was tried again.
- [`need --evict park`](../docs/attempts.md#parking) sets a running frame aside in a file, and goes on with it on another machine.
- [`VP_RESUME`](../docs/retries.md#checkpoints) carries into a job's next attempt.
- A need goes back to the queue if its machine has no process, memory or disk to start it with, even if its command is a function.
- The balancer and drains no longer part a script from the subshells that wait for its running frames.
- Exits and `vp ps` no longer hang when a stranger is given the real PID that a moved program had.
- `vp requeue PID` ends an attempt of `need --retry`, and queues it again at no cost.
- A machine that fails three of a job's needs in a row gets no more of them. A node that is losing packets gets only the frames that no other could run.
- A finished frame's room is free though it has left a helper in another session.
- [`vp drain --deadline S` and `--reason TEXT`](../docs/operations.md#drain-a-node), and `transient = true` for machines that may be reclaimed. A daemon that is stopped now sends SIGTERM to what cannot leave.
- `vp count NAME --remove` forgets a count, and the Python client can set and remove counts.
- Clients' listings and moves no longer hold up the drain of the node that they go through. Nor does a long grace, beyond a deadline.
- A subshell that begins with `need` stays with its script. Under `--retry`, so do up to 16 commands that make or Python runs between needs.
- `vp run` refuses a script with Windows line ends even if it has no `#!`.
- Thousands of queued jobs no longer slow each grant, and a node with 100,000 queued frames drains in seconds.
- A queued job or frame waits for agents and descriptors, and is no longer dropped. 20,000 of either may each have a log.
- Subshells, wrappers and recipes that wait for a need stay with their script, so only the loss of its machine ends a frame that has not begun.
- A machine that lacks a job's folder, or has another version of its program, [is passed over](../docs/unlike-machines.md). A job stays with what it has mounted.
- A job's programs share one monotonic clock, and `ps` gives a new process's age rightly. A container has its own PIDs.
- A program no longer starts in an empty folder when its directory was moved out of sight: the shell fails and says so.

**Steering**
- [`vp priority`, `vp limit` and `vp run --priority`](../docs/steering.md). Above 0, a job evicts lower needs that allow it.
- [Accounts](../docs/steering.md#accounts) share the farm by weight: `vp share` and `vp run --account`.
- [Devices](../docs/room.md#devices): `devices.gpu`, `--devices` and `need -r gpu=1`. They were tried only with mock GPUs.
- [Every attempt of a need is recorded](../docs/history.md), with its times and memory: `vp frames`, `vp usage`, `need --name` and `--log`. `vp failures` has no cap.
- `vp web` shows a job's frames and their logs, and can change its priority, limit it and requeue a frame. Its map shows cores held, and marks closed machines. The Python client and the metrics follow.
- The members of `operator_groups` may do what only root could: drain, count, revoke and trace.

**Jobs and their records**
- Jobs start, end and are listed while machines keep failing, and many jobs no longer make a join, drain or setting stop the farm. `vp run` and `vp jobs` say when etcd is full.
- Under systemd, a crashed daemon is started again though a frame is stuck on NFS, and the recipe for lost coordinators works with `cgroup` set.
- A detached `--retry` job may have a large environment. If it was stopped, it is run again only once it is continued. A job is told when every node that could know of its losses has failed.

**While machines fail**
- Ctrl-C, Ctrl-Z and other signals to `vp run` or `vp shell` reach the job through a second node if their own is silent for a quarter of a second.
- Frames go on starting within about half a second when the matcher's machine falls silent or starts to lose packets.
- Frames go on starting, with licences too, while other machines keep failing, joining or draining.
- `vp drain`, `vp count`, `vp balance` and `vp cluster revoke` end while other machines keep failing.
- A machine that keeps losing packets gives up its coordinator's seat, placement avoids it, and `vp nodes` says so.
- Signals, pipes, open files, `vp ps`, "no such process" and the ends of jobs [go on while machines keep failing](../docs/internals/settling.md). Work that had nothing on a failed machine does not wait for it.
- So do sockets and folder locks, and `vp ps` no longer waits for a machine that keeps failing and returning.
- A socket on a shared path is reached, and a folder stays locked, after it has been renamed or linked.
- While machines keep failing, SIGCONT, SIGSTOP and `setpgid` return though their target is empty.
- Two subreapers no longer both collect one lost process, and no orphan goes back to a dead parent. A ninth nested subreaper is refused, and `vp run` says so.

**Scripts and clients**
- A repeated `vp kill --request-id` never reaches the next owner of a PID, whatever has failed.
- `vp jobs` says whether its counts are `exact`, and whether processes were `lost`.
- Ctrl-C sends SIGTERM to a background bash that ignores SIGTRAP. SIGCONT for a real PID ends a stop by SIGTSTP. A move loses no late expiry of a timerfd.
- SIGSTOP stops a standalone `vsh`, and SIGKILL leaves its children running. Its `$$` is its real PID, so other programs can probe and signal it.
- A script whose `#!` follows a byte-order mark or blank lines goes to that interpreter, and not to `vsh`. One with Windows line ends is told so.
- `#!/bin/sh -l` and `vsh -l` read the profiles.
- SIGUSR1 and SIGUSR2 to `vp run` go to the job's first process.
- `vp` works inside a job on every machine. It no longer heeds a `VP_NODE` that the job inherited.
- `vp events` and other watchers outlast a change of the secret after their own node has restarted, and on a workstation whose ticket has been replaced.

## Fixes since 0.2.0 (commit 2262ee74)

**Nothing that was saved is lost**
- An alarm that was set before `need` or a script no longer depends on wall clocks. A tied job with `--retry` waits up to a minute for its machine's daemon to be back.
- `vp drain MACHINE` gives 75 while one of the machine's nodes is out without having left. No script is moved to a node where its user is at `user_agents`.
- `need --retry` does not run again on a pipe or file that a lost attempt has used and that cannot be put back, on any descriptor, or after a move.
- A job's status outlasts a stall of etcd, a wrong clock and thousands of later jobs. `vp drain` returns only once every status has left the node.
- Output that is dropped or refused fails the job. An append is never presumed made, and reads and small writes stay whole between nodes.
- A retry gets all of its input, or does not run. An attempt that loses a process in a move fails as a whole.
- Bringing a child's files removes only what its family made and nobody uses, replaces only a file that the child overwrote without looking, and acts with the maker's rights.
- Hard links that a child leaves in `/tmp` stay one file.
- A program moves only with the very files, directory, rights and memory that it had. Otherwise it stays, and `vp ps` says why. It goes on seeing the device numbers that it knew.
- Appends to one shared file by the jobs that began on one machine are made by one node, whichever program opened it, with a lock or without. A write of any size to a far file stays whole.
- Locks in `/tmp` or on a mount with local locks, and SQLite databases, work across machines, among all the jobs that one user began on one machine. A workstation with no node counts as such a machine, for logs too.
- Frames that fill one new file through a shared mapping go to one machine, if they can. `make >log` no longer overwrites the lines that another machine appends.
- A stopped client keeps its job through resets and the loss of nodes. A finished job's status no longer turns from 0 to 1, and its TMPDIR is removed once.
- A `vp cluster up` that fails on a full disk no longer removes a kept cluster's job records.
- A client whose ticket has expired or been revoked keeps its job when it must change node.
- With `vp run shot >>log` on a machine of the farm, the client's lines no longer overwrite those that the job appends by name.
- `vp wait` does not give 0 for a job whose output the client's disk has refused.
- `vp cluster rekey` leaves the key to an etcd of the operator's own alone.
- With `vp run ... >&-` or `2>&-`, the job begins with that stream closed, so its writes fail.
- `timeout vp run` leaves the job its grace, also when both get one `kill`.
- A signal does not make a program's write to `vp run`'s file fail, and its write to a pipe whose reader has gone fails at once.
- A workstation with round trips of over 250 ms can reconnect, and keeps its job.
- With `vp run ... >file`, the job finds its earlier output in that file, and a write to a disk that is full fails at once, if it is a program's or a condition of the script. Such writes now wait for the client.
- A shell stays in its folder through renames and changed links. All options on a `#!` line count, and a trap no longer cuts `read` short.
- A script's `&` commands follow a folder that it has renamed, on FUSE too, and however far it went. Its programs no longer start in another folder after `umount -l`.
- A link from a shared folder into `/tmp` is seen in patterns. A program can lock or map a file that a drain or a failure has brought to its own node.
- Such a link is also seen in the text of `sh -c`, and in any of a program's arguments.
- `vp run --detach --output` refuses a file that no node can reach, such as a workstation's `/tmp/log` or `/dev/stdout`, and leaves it as it was.
- A detached job's output stays in its directory if a link in the client's `$PWD` is pointed elsewhere.
- A detached job runs the `sh` script that it was given, though the file is changed or removed as soon as `vp run` returns.
- A job from a workstation or a drained machine is refused if its arguments or text may mean a file in that machine's `/tmp`, and fails if it leaves one under such a name. It used to get another machine's file.
- Coordinators that are cut off no longer declare the farm dead while it reaches etcd, and a failed `vp count` no longer undoes a later one.

**Signals, exits and failures**
- When `vp run` has had to change node twice, the report of a death waits less often for later failures.
- A node whose data can reach the others only through two relays keeps its work.
- A daemon that is told to reload as it starts no longer dies. A detached job that Ctrl-Z had stopped goes on if its viewer is lost with its node.
- A farm that is shut down just after one machine was switched off starts again without that machine.
- Signals to the PID of `need --retry` keep their order with those to its group or job.
- Ctrl-C works while `vp`'s own message, a detached job's log or a tool's pseudo-terminal is held up. A job in the foreground with all its streams redirected still has `/dev/tty`, unless it is under `nohup`. A client on a large farm finds its own machine's node again.
- A client finds nodes that joined after its ticket was made, and goes past one that refuses it. `vp attach` follows a detached job that is run again, which keeps its first node's default needs and its machine.
- `vp drain MACHINE` also empties a node that restarts meanwhile. A stopping daemon waits for locked files, a failed `vp cluster up` leaves a farm's nodes running, and `vp cluster rekey` survives a full disk.
- Ctrl-C and Ctrl-Z reach all of a bash shot that makes process groups, and Ctrl-C ends a loop of `vp run`. A job that was told to end is not run again.
- A half-connected or slow machine, or a coordinator that cannot call etcd, no longer holds up the farm. Deaths are reported in time while coordinators change.
- Ctrl-C, a signal to a group and a job's end wait only for their own nodes, even while others keep failing.
- Ctrl-C tells `&` from `trap '' INT` under real dash and bash. A handler sees no effect of a signal before it comes, and signals keep their order among threads.
- A subreaper collects the statuses of a lost parent's children, and hears of those that were lost with it. A repeated kill spares the next owner of a PID.
- A `vp run --detach` that loses its node or its connection finds out whether the job began, so that it is not run twice.
- Ctrl-C reaches a job whose stderr is a file on a FUSE server that has stalled.
- An old client cannot take a job back from `vp attach`, which repeats nothing that the old client has taken. `vp migrate` says `gone` only of a process that has ended.
- The Python client leaves a job's line endings as they are, and warns of missed events.
- `vp run --retry` runs the job again even if the node that died was the only one of the client's machine.
- `vp attach` shows all of a detached job's next attempt, and follows it when its own machine's node has died.
- `vp logs` does not take this machine's file for a job's output in another machine's `/tmp`.
- Under `nohup vp run`, the job ignores SIGHUP too.
- Signals are relayed while another user's terminal is not read, and `vp web` answers while a log's server stalls.
- `--output` may be a FIFO, and is refused if it is a link to `/dev/stdout`. A revoked ticket gives 1 whichever node is named. Python's `events()` warns of missed events at once.
- Closing the terminal of `vp attach` no longer ends a job that was started detached.
- A script goes on past a million unwaited children. `vp run tail -f log | head` ends.
- Under `set -m`, a script whose job was once stopped returns from `wait` when a child stops.
- Stops and moves no longer cut most transfers short, or crash a program that is blocked in `write`. `kill(-1)` spares its caller.
- A process that is lost with its parent is found until its subreaper has it. A parent's write after `wait` brings SIGPIPE through node failures too.
- Ctrl-C no longer misses a background dash in the middle of an exec. A reader that moves sees no torn write if its pipe's node dies.
- A Ctrl-Z that comes with `fg` is kept on a busy machine. A workstation's shell keeps its keys after a change of the secret.
- Editors, pagers and `suspend` stop and continue. `tcflush`, VMIN=0 and TOSTOP act as on Linux.

**Neighbours and security**
- A folder that a frame makes in `/tmp` stays closed if a colleague's folder of that name is closed at home.
- A caller gains no right by greeting after its PID has become another process's.
- `vp cluster revoke` voids every ticket, even after etcd has been put back from copies, and ends a `vp events` that was opened with one.
- `vp trace` writes through no link named `vp-trace.json`.
- `vp cluster up` with options keeps a node's file that has been edited, or refuses.
- `root_squash` also takes group 0 from callers who are not root.
- Another user's file is never run in place of a program. `vp wait` deletes nothing, `vp-J.out` is not reached through a link, and a process that gave up root does not get it back.
- A root without capabilities gains none by calling from outside the daemon's PID namespace. A private file in `/tmp` stays private, with its ACL, where a frame rewrites it.
- A far write by a frame that gave up root takes the file's setuid bit. No ticket of the old secret is given out once a reload has been asked for.
- An exit or exec during a fork harms no other process. An exception in serving a client or an agent ends only that one, and a daemon that crashes names the signal in its log.
- Many ways are closed in which a user could fill a daemon's or etcd's memory, or hold a daemon until it was declared dead.

**Real programs and the shell**
- `vsh`, and a program on another node, can open files through a folder that its script has open.
- POSIX timers count their overruns through moves. `FIONREAD` gives the true count for far pipes and the job's input. Signals and other calls reach another process's threads.
- Ctrl-Z gives a prompt even if a real shell is just starting a command.
- A redirected file of another node's is opened anew through any link, and `chmod` or `chown` of it, or of the job's redirected stdout, changes the file. `stat` shows its permissions.
- In `vp shell`, the last line of a paste is shown and can be erased. It used to be joined to the next command unseen. Ctrl-Z or a question for a password discards the rest of a paste.
- Reads and writes by `io_submit` (libaio) on another node's file keep their offsets. They used to scramble the file, or hang.
- A signal for a standalone `vsh`'s process group, as from `timeout`, reaches its subshells.
- A signal no longer makes a write to another node's regular file fail with `EINTR` while the client is silent.
- `F_GETLK` names the job's frame that holds a lock on another machine. A signal ends a wait for such a lock, and machines take turns at a busy one.
- A plain `wait` knows a child that `clone` made with another exit signal, once that has executed a program.
- On a farm with scratch folders, programs on a job's first node reach its terminal. A program whose library was upgraded moves also under `ulimit -f`.
- A private mapping of a removed file stays that file's in a move, or the program stays. `vp run grep ... >out` no longer reads its own output, and nor do `cat`, `rg` and `tar`.
- As on Linux, `>/dev/fd/N` and `>/dev/stderr` open a redirected file anew, and so empty it. `vsh` spares a detached job's log.
- In `vsh`, prompts run their command substitutions, `ulimit -t` binds the shell, and `/proc/self/stat` is the shell's own.

**Sharing the farm**
- A `need` passes over a node where its user is at a limit, and is granted although the last coordinator has no data path.
- `vp run --need` covers a script with no `#!` line that bash runs.
- A queued frame may go to any machine again once its tie has ended.
- A job's counts outlast the loss of all the coordinators if its origin lives, and a former coordinator's old figures no longer replace the true ones.
- `vp drain --wait` lets a tied shot finish queued frames that only its own machine suits.
- Queued frames return to their parent after a drain is called off, and a draining node runs those that cannot leave it. A killed `need --retry` always takes its attempt with it.
- Cores and memory are granted beside nodes that have no data path. A need for every licence is not starved.
- A need keeps the memory that it was granted when it moves, and is held to it in a memfd too. A need for a whole large node is not starved, nor one behind many that cannot run.
- `need --retry` passes on all signals, `need` hands on its environment unchanged, and the default needs hold for a job's first script and for `fexecve`.

**What it costs**
- On a farm of several machines, every call of a real program that takes a path is trapped, and its appends to a shared log take a round trip. [The journal](cost-of-fixes.md) has the figures.
- Root must call a daemon's socket from inside its PID namespace. A client on a machine with fewer than two nodes has a child process, `vp-standby`.
- Each TMPDIR has a marker beside it, and etcd has the new keys `pleas/` and `orphans/`.
- An append that is under way when its file's node fails now gives an error, even if the line was written.
- Appends under a record lock take a round trip too. A write to a pipe whose known readers have all died waits until the cluster has recovered.
- One user's jobs wait for each other at a lock in `/tmp`, even one that was meant for each machine's own device. Frames that map one new file for writing no longer spread. A workstation's jobs have `VP_SUBMITTED_ON` in their environment.
- Each line that `vsh` reads from a pipe into `vp run` takes a round trip, so that another reader of that pipe never gets the same line.
- More programs stay on their node, and more doubts end a job with status 1.
- If two coordinators and over half of the nodes fail at once, the rest freeze for 2 minutes, where it was 14 s.
