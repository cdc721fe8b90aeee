# Ties: things that exist on one machine only

## The problem

A cluster on one machine hides every dependence on `/tmp`, `/dev/shm` and localhost. On four machines with their own, nine small cases gave wrong results, most with status 0.
A drain broke `make -j`, since gcc's passes share files in `/tmp`. The balancer moved frames away from their temporary folders. A script found 2 of the 8 files that its
frames had left. `d=$(mktemp -d)` beside a running child made the folder on another machine. Python's spawned pools lost their semaphores, and their `Manager`.

Before any of this was built, traces of 26 workloads and 15 small patterns were replayed under several rules. Each cell gives the figure with a shared `TMPDIR`, and then without.

| Rule | Of 16 shots, spread | Of 26 workloads, wrong |
|---|---|---|
| Whoever makes a local thing is tied, and so are its children | 11, 8 | 2, 3 |
| Trap nothing, and look only when placing or moving | 15, 13 | 4, 14 |
| A process's own files travel with it | 11, 8 | 3, 3 |
| A private `/tmp` in the shared folder | 12, 12 | 2, 2 |
| Ties; what a child leaves is brought; sockets tie anywhere, and attract their callers; arguments tie; some names tie nobody | 13, 10 | 0, 0 |

We built the last. [docs/machines.md](../docs/machines.md) says what it does. This page has the choices that the replay left open. They were reasoned, unless a figure is given.

## Where the record lives, and when it is read

The record is in the part of the pvproc that most processes never allocate, so a plain worker's fork, move and exit carry nothing new. A family shares one table until a member
changes it. Only creations are trapped. Whether a thing still exists is asked of the machine before a move, since a stranger can remove a name unseen.

A move is checked twice. The first look runs beside the destination's consent, so a tied renderer is not frozen at every try of a drain. The second follows the freeze, and is the one that
counts, since the process may have made something in between. What a real program has open can be known only then, because opens for reading are not trapped.

## A child is placed before it does anything

`render "$scene" &` in `vsh` is placed before `$scene` is expanded, so no tie can exist yet. We could have searched the child's variables for local paths at every fork, but that
is work on the main job's path, and misses `"$folder/$name"`. Instead the shell *goes home* when it is about to use a local path. That costs nothing until it happens, and also covers
`[ -e /tmp/ready ]` and globs. We considered letting `>/tmp/out` spread and bringing the file afterwards. That hangs the common `server >/tmp/log & until grep -q ready /tmp/log`, and bash
would not spread either, since it opens the file before the child is placed. For the same reason an argument keeps a program beside its parent even if nothing has that name yet.

A local folder on `PATH` does not send a shell home, or one version manager's shim folder in `/run` would stop every shot from spreading.

## Bringing

The parent may move while its child's files are on their way. Copying to wherever it was, and starting again if it has left, never ends under frequent moves. So the child's first
offer holds the parent on its machine. The hold is tied to the child's entry in the parent's table, and so ends with the child's status, whether that is an exit or a node failure.
The originals are removed only after the parent has taken on the copies, so one failure leaves at least one whole copy.

**Whose folder is it?** Two frames on one machine may both run `mkdir -p /tmp/out`. If the first to end took the folder whole, it would take the other's files from under it. So files are listed one
by one, and a folder goes whole only if it was made with mode 700, as by `mkdtemp`, or by a rename.

**What may be overwritten?** "Nothing" makes the second run of any script fail, since the first run's `/tmp/out.3` is still there. So a copy replaces a file if the child would have on one
machine: it truncated the file, the file is the user's, and it has not changed since the child's was made. The two machines compare ages, not times, so their clocks need not agree.

**Who is using it?** Searching `/proc` is slow on a machine with 20,000 processes. The kernel grants a write lease only on a file that nobody else has open, which answers in one call.
If somebody has, the parent is moved to the file, and only if that fails is the job told.

## Sockets

A failed `connect` asks one node, the job's registrar, where the job listens. Asking all the job's nodes would cost a sweep for every program that tries an absent system service, and telling all nodes
at each `bind` would cost 1,000 messages for every worker that binds. `bind` waits for the registrar, since the name may reach the caller by a faster way.

## Flushing

Shared files that a real program has open for writing are flushed by opening and closing them by path, in the same request as the look. The first version also tracked a managed shell's closes, which
nobody waits for. That was deleted once agents came to flush each of a shell's writes.

## Links, drafts and killed children

**A link** such as `cache -> /tmp/cache` makes a local path look shared. Following every argument at every `exec` would put a file server's round trip on each program's start, so a real program's are followed only before it first leaves its machine.
A `vsh` command may be elsewhere already, so it asks before each redirection, file test and program. A plain worker does none of these.

**A draft** had a name, which stayed if the receiving daemon died. Sweeping old drafts would need somebody to come by later. It is now an `O_TMPFILE`, and the daemon keeps the agent alive between the pieces.

**A killed child** is reported before its files are brought, so its job could end before a failure to bring them was known. Waiting for the copy would let a silent node hold up a second Ctrl-C. The job's end now waits one second, and then says what has not arrived.

**SQLite in WAL mode lost 83 of 120 rows,** with status 0, when four writers ran on machines with NFS's caching. It keeps its index in a mapped file. By the time of the `mmap` the program holds a lock and cannot be moved to the others,
and failing the call would break a program whose earlier user had closed the file but still lived. So the job is told at once, through the table that lists its sockets.

## What went wrong

- **The simulator found a lost process in the second seed of its first test,** after every test on real machines had passed. The shared table was written with the codec's references to shared objects.
  Each message has its own writer, but a batch has one reader, so the second of two tied processes that moved in one turn was misread and dropped. The reader now forgets its references after each message.
- A JVM was free of ties, and still could not move: it maps its counters in `/tmp/hsperfdata_USER` as shared memory. A mapping with an untied name now becomes private memory at the destination. OpenJDK 17 and
  Blender 3.4 were each moved between machines by hand.
- A job's first process can be sent to another machine before it has run, and so before it has looked at its directory. A shell that has not started now reports its command line.

## What it costs

A cluster on loopback builds none of this, and its programs have no more traps than before. Elsewhere a plain managed worker pays a test of a null pointer at its fork and its exit, and a move's request has one more byte. That is reasoned: the main job was not timed again.

These were measured on one node, with ties off and on, five times each in turn, on a machine whose 32 cores had a load of about 50.

| | Off | On |
|---|---|---|
| 5,000 opens that may create a file | 0.42 to 0.57 s | 0.82 to 1.07 s, so about 80 µs more for each |
| `make -j4` of 200 one-line files | 2.7 to 6.3 s, median 3.0 | 2.6 to 4.6 s, median 3.2: lost in the noise |

Eleven scripts (gcc, `sort`, `xargs -P`, FIFOs, `flock`, git, and Python's pools and managers under all three start methods) were run once each under `vsh` and bash on four machines with NFS's caching,
while random moves were asked for without pause. All gave what plain Linux gives. Without a scratch folder 1,080 moves were made and 578 refused; with one, 1,490 and 144.
