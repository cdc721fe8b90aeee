# Files that are redirected to `vp run`

**Problem.** A client's stdout and stderr were pipes inside the job, whatever they really were. Programs could not seek in them or recognise them, and long writes tore. Each fix had added a special case, down to a list of four programs' names.
A design review counted nine open bugs with that cause, and proposed that the job open the file by its path, as any far file.

## The designs

| | Open it on the farm by its path | Pass the descriptor to the client's node | The client serves its own descriptor |
|---|---|---|---|
| `{ vp run a & vp run b; } >f`, or `xargs -P vp run >f` | Each opening has its own offset, so they **overwrite each other**. Handing the offset back mends only turns | Right, until a drain or a failure opens it again | Right |
| A workstation's file, or one in the client's `/tmp` | Out of reach | Only beside a node | Right |
| A file that the job's user cannot open, as with `sudo -u` | Out of reach | Right | Right |
| The client's node dies | As for any far file | A local file is lost | No harm |
| `vp attach` | Shows nothing | Shows nothing | As before |

We built the third. The first was timed by putting the redirection inside the job, and the second only reasoned.

There is one exception. `>>log` on a file server has no offset to share, and its appends must be made by [the log's keeper](log-keepers.md). So the job's first shell opens that one by its path, checks its identity, and leaves it to the client if either step fails.

An independent test found that a job missed a line which its own frame had appended to its stdin on NFS. The client now asks the server for the file's status before each call but a plain write.

## A log that the client writes

The client still appends by itself if it is on the file server, has another path for the log, or is given `O_APPEND` late, as by `make`. The job's appends by name then overwrote its lines ([clients-543](bugs/clients-543.md), [files-210](bugs/files-210.md)).
Only the last of these was built. The others were reasoned.

| Design | Verdict |
|---|---|
| The client sends its appends to the keeper | It knows no path on the farm. And the loss of its node would fail every `vp run make >log`, with an append in doubt |
| Look for the file under each shared mount | A guess, and a stalled mount would hold up jobs that never use it |
| List the client with the keepers | Nothing can check a client's claim to an inode, so it could stall or read other users' appends |
| The open gives a stream of the client's | After `vp attach` or a hang-up those lines would go to another place |
| The opening's home forwards each append | The home, and so a drain, would wait for a silent client |
| The home refers the *writer* to the client | **Chosen.** Calls to a client already outlast moves and its silence. Only a log with the inode of the client's file pays: three round trips for each append |

A file server and its clients share nothing of a file's identity but its inode and its last change. So the client compares those, and if it has written meanwhile, the job's view is taken again and must lie between two of its own.

One run on a busy host, at -O1: 2,000 `echo` by name took 3.9 s through the client, against 3.0 s through a keeper on another machine. 50 MB in writes of 1 MB took 3.6 s against 1.1, since a client takes 64 KiB at a time.

## A client's own appends

That left another job's appends to the same log ([streams-600](bugs/streams-600.md)). Only the last of these was built.

| Design | Verdict |
|---|---|
| Send the other job's appends to the client | A client's word about an inode would let it read or stall a stranger's lines |
| Refuse whoever comes second | It needs the same registration as a mend, and a stranger's claim could fail a job |
| The client looks for a keeper when the file grows unexpectedly | The keeper has overwritten a line by then |
| The registrar gives the client short leases | All output to a `>>log` would wait for a silent coordinator |
| Recall the client's permit, and await its word | A stopped client would hold up the other job, or write its queued lines unguarded later |
| **The gateway watches the inode, and gives permits of 250 ms** | A new keeper waits for one permit at most, and never for a client. The client then compares the keeper's file with its own, and sends its appends there |

The path comes from the keeper, and the client's own job opens it, so no right is gained. If it cannot, or the gateway is lost with an append in flight, the job fails aloud.
For a while the gateway gave permits on trust, once a new registrar had awaited its muster for 1 s. That lost lines ([streams-610](bugs/streams-610.md)), so the client now waits.
Each of its own appends is flushed as it is made. If one returns after its permit has run out, the client asks again before it answers, and the job fails if a keeper has come.
It goes on asking for permits after its job has ended. Two clients that append to one file with no keeper are as on NFS.

## Times

Milliseconds for the whole `vp run`, on three machines in namespaces that shared three cores, on a host with a load of about 90. The builds took turns, three times each. These are medians, with the range.

| | 2262ee74 | Served by the client | Opened by its path |
|---|--:|--:|--:|
| A far shell's 10,000 `echo` | 64 (59-87) | 57 (41-80) | 3,116 (1,540-3,756) |
| A far program's 10,000 lines | 2,583 (2,572-2,958) | 2,306 (2,264-2,656) | 3,883 (3,592-6,110) |
| The same on the client's node | 1,073 (838-1,275) | 1,893 (1,179-2,145) | 78 (76-103) |
| A far `cat` writes 100 MB | 1,307 (1,133-1,708) | 1,368 (1,320-1,679) | |
| A far `cat` reads 100 MB | 1,355 (1,077-2,146) | 1,159 (1,068-2,148) | 1,845 (1,771-1,888) |
| A far shell's 20,000 `read` | 149 (80-188) | 64 (62-199) | |
| 100 far programs start and print | 1,056 (1,016-1,480) | 1,594 (1,381-1,806) | |
| 10,000 `echo` under `set -e`, to a **pipe** | 75 (49-108) | 925 (707-1,273) | |

So a talkative program on the client's own node would be 24 times faster with a descriptor of its own. To lend it the client's, while the client stays the home, keeps the offset too, and [has since been built](own-files.md#the-clients-log).
A program's start now asks the client for `fstat`. The last row is the price of the next section.

A small main job, of 2,000 workers on 8 nodes, took turns in the same way. The medians of 15 trials from Ctrl-C to the prompt were 24.0, 25.3 and 24.9 ms at 2262ee74, and 23.9, 24.5 and 23.8 now; the worst were 39 and 50.
Those of its launch were 49, 47 and 51, against 58, 60 and 40. That build had other changes too, and the host was too busy to show a small difference.

## A builtin's status

To make every `echo` wait would cost a round trip for each line, as the last row shows. To reserve space ahead with `fallocate` covers neither NFS 3 nor a closed pipe.
So the write returns at once with an *unconfirmed* status, and the interpreter asks the client just before an instruction that reads it. Most are overwritten unread, and all of the main job's are.
A shell that ends with an `echo` to a pipe or file now waits for the client, and its exit no longer carries the line.

`set -e` reads every status, so each line then cost a round trip. But a refusal ends such a shell, and nobody can tell how far it had computed. So it now runs ahead through assignments, tests, functions and more output to the same stream, and asks before anything else.

| 10,000 far `echo` under `set -e`, ms: median of five (range) | 2262ee74 | Asking each time | Running ahead, at -O1 |
|---|--:|--:|--:|
| To a file | 674 (659-729) | 711 (576-744) | 61 (60-75) |
| To a pipe | 48 (35-64) | 870 (792-960) | 56 (54-91) |

Without `set -e` all took 46 to 60. A shell with a trap still asks each time, since the trap could see variables that were set too late. To keep a copy of them for it was not built. So does a loop with `read`, which takes input from others.

After a Ctrl-C, a write to a stalled server was told that it had succeeded, so that traps could finish. It now fails after half the grace, which lets them finish too.

## `/dev/stdout`

The client opens the file anew through its own `/proc`. Nothing tells it when the job closes that, so it keeps only an offset for each opening, and one descriptor for each set of flags.
It gives no access that the first opening lacked, and changes a mode or an owner with the job's rights, since it may be root's although the job is not.

## After the client has gone

One node stands in for the client, by running the client's own code over `vp-J.out`. If each node opened that file itself, the lines that an exit carries would be written twice.
To go on in the redirected file was rejected: the shell that started `vp run` goes on too, at an offset that the farm cannot move.

## What is left

A record lock on a file that the farm cannot reach is refused. So `vp run make -O >/tmp/log` complains of each lock, and its recipes' output may be mixed. The client would have to hold locks for processes, and hear of their deaths.
