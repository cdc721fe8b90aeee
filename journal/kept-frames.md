# Kept frames: a frame outlives its node

The watch by fanotify that this describes has since been [replaced by a tracer](watching-kept-frames.md).

## The problem

At 9c80b441, on machines made of namespaces:

| Fault | What happened to a frame of hours |
|---|---|
| A cut or pause of 10 s | Frozen at 3 s, reported at 3.6 to 4.0 s, and killed, whole, when its node returned |
| Its daemon crashes | Killed in 20 ms |
| A restart with no room elsewhere | Ended, unless it could be parked |
| The whole farm is upgraded | Killed within 0.3 s |

Slurm and OpenCue lose nothing in these cases, but can run a frame twice.

## The options

The prototypes are in [paths/](paths): `kept-frames-prototypes.patch` and `kept-frames-saved-image.patch`.

| Design | Result |
|---|---|
| A longer lease | With 8 s, a cut of 7 s lost nothing. A hung node is then reported after more than 10 s |
| The agent saves an image when it loses its daemon | Blender went on from 82 MB with the same picture. But the dead process wrote 6.6 s after its death, a bash wrapper gave 0 with no picture, PIDs changed and a licence socket was refused. 600 frames of 64 GB take 8.5 hours at 10 Gbit/s |
| A new daemon adopts the agent | Not built. It needs aliases for PIDs and a copy of the core's state, and 114 structs would have to last across releases |
| Nodes speak two protocols | Not built. A release of "only fixes" changed 82 layouts of 428, and a restart would still kill what cannot move |
| A restart is a drain into a second node on the same machine | Not built. It needs two protocols too, and a frame's memory twice. One that cannot move holds a spare node number for hours, and 4,000 machines leave only 80 |
| A keeper over a lone `vsh`, traced (T) | Right after a cut, a pause, a crash, a restart and a change of protocol. Slow, as below |
| **A keeper over a plain process tree (U)** | As right, and no call is imitated |

The prototypes, on a local disk:

| | Linux | U | Seccomp listener | T | A far need |
|---|--:|--:|--:|--:|--:|
| Start, ms | 1.0 | 3.5 | 3.9 | 13 | 3.5 |
| 2,000 textures, ms | 19 | 23 | 106 | 432 | 100 |
| POV-Ray with macros, s | 5.1 | 4.8 | 8.1 | 24 | 13 |

## Fresh files at the start

On NFS 4.2 with default options, another machine made 11 kinds of change before the frame began.

| Way | Stale kinds | Verdict |
|---|--:|---|
| Nothing | 8 | Wrong |
| **Wait for the cache time** | 0 | Chosen. The bound is tight: 55 s left five, and 60.1 s none |
| A private mount | 0 | Unsafe: a second mount of one client read `newe` for `newer` |
| A listener, or ptrace for the first minute | 1 | The filter stays for good, or POV-Ray takes 61 s |
| A remount | 1 | Stale 39 times of 40 beside a neighbour |

At the end a mapped file was not on the server. `syncfs` mended that, but hung on a stalled mount that the frame never used. So fanotify names the files, and each is synced.

## Rules that came from failures

- The first freeze missed Blender's threads, which rendered on. Every thread is stopped.
- A killed keeper that had unsent log bytes left its frame running, since its exit blocked in `close`. It holds no shared file.
- A scene that was edited during the cut gave the old picture with status 0. The inputs are compared with the stamps of the frame's start.
- Another job took the freed licence, and the server had two seats out under a count of one. Hence liens.
- Two machines that appended 400 lines to one log kept 203 to 220. Hence claims.
- The model showed that a claim which is followed at once by a forsaking could open the gate for writes that a later run has replaced. A forsaken frame is never claimed.
- The warden was first given its keepers' folder by a relative path, found none, and let a lost frame's bytes land. The case of a cut caught that.
- A restarted node takes no work until it has seen the shared folders. It refused the next attempt, and the frame was given up with a false notice of an eviction. The attempt now tries for a minute.

## As built

Two Blender frames, each behind a bash wrapper with a connection to a mock licence server, went through 30 cuts, pauses, crashes and restarts, and an upgrade of the whole farm. Each began once, and every picture was a clean render's. `make kept-night` does that.
Under systemd on NFS 4.2, a frame with half its picture unsent, and a log, outlived a cut, a crash and a restart.

The same night in that guest (`kept-night`) [has passed](release-checks.md#real-nfs-and-systemd-for-version-040), with each frame begun once.

Its first run, on a host with a load of 100, lost both frames at the second cut: the node had not joined again when the warden's 7 s were over. We blamed the guest's lease of 20 s, wrongly, since joining does not depend on it, and in a later night it took at most 1.3 s.
We never learned what held that join up. [The fixed time was the bug](bugs/keeper-6603.md), whatever it was.
The next run of one frame then failed aloud, with error 512. We took that for a matter of kept frames, but [any retry on a machine that had discarded](bugs/keeper-6604.md) could meet it.

`bench/kept-frame` runs POV-Ray on Linux and as a far kept frame, by turns. The host had a load of 75, so processor time says more. That of the keeper's three processes is included.

| Scene | Linux, s | Kept, s | Processor time on Linux | Kept |
|---|---|---|---|---|
| A render | 20.1, 16.2, 18.6 | 19.3, 16.9, 18.0 | 19.1, 15.6, 17.9 | 18.5, 16.2, 17.3 |
| 40,000 calls of a macro, each of which opens a file on a local disk | 6.1, 4.8, 4.7 | 6.0, 4.7, 4.8 | 4.2, 3.6, 3.7 | 3.8, 3.6, 3.6 |
| 5,000 such calls, with the file on the imitation of NFS, uncached | 7.1, 8.1, 6.7 | 9.6, 9.3, 9.0 | 0.9, 1.1, 1.1 | 1.9, 2.0, 2.0 |

The last misses the aim of 1.05. Each opening of a shared file waits for the watch, and the kernel opens the file once more to ask. That is 0.18 ms of processor time for each call, so the aim holds up to about 280 such calls a second.
fanotify cannot ask about openings for writing alone. To ignore a file once it has been read would let the frame append to it later with no claim, so we did not. A mount that is `unchanging` is not watched.

## Choices in the building

- **The need waits, and not its next attempt.** Whether a retry is used, the streams are put back and the stamps still hold is then known before an attempt exists.
- **A lien belongs to the need's node.** A timed one at the matcher would be lost with the matcher, whose machine may be the frame's.
- **Runs are not numbered.** The prototype numbered them in files. A need is the only one that can claim its frame, and never claims one twice, so that is enough while the need lives.
- **A claim lasts while the file is open.** The first form held a real opening until the frame's end. On NFS that leaves a hidden name in a folder that the frame removes, and a reused inode looks like a rival.
  Claiming by job, as traced programs do, would fail a retry on another machine. Waiting 10 s for the rival makes short appends from many machines simply work.
- **The need's node writes the log.** A renderer prints all the time, so each cut would catch a write to its `--log`, and a discard kills a busy frame. We first wrote only just after a renewal.
  A night of Blender still lost a frame at its second cut: the imitation of NFS serves no call while one waits, so even a clean log could not be shown to be clean. [The fix](bugs/keeper-6602.md) takes the log off the machine.
  A frame's own unsent appends are not held, since they would land on whatever others had appended meanwhile.
- **No SIGKILL timer on the keeper.** The prototype had one, 250 ms after the lease. It would kill every frame of a virtual machine whose clock jumps after a pause, and the spawner has none either.
- **A stdout opened with `>` ends the keeping** at its first write, since a repeated piece could spoil it, and it could not be cut back over two attempts.

## The job's next attempt

`models/heirs.pml` has 13,737 states, and finds an error when any one of eight rules is taken out.

| Question | Options | Chosen |
|---|---|---|
| How does the new need find the frame? | The hosts announce their frames. But a need could not tell a late machine from no frame | A note beside the receipts |
| What if another run has begun? | Only the very next attempt may go on. That loses a frame whose script was lost earlier in the night | The note is named by the outputs, and every `need -o` of a later attempt removes it first |
| What if the script clears its outputs as it begins? The frame would give 0 with a part missing | Allow only jobs that may overlap, which promise not to. The keeper stamps them as it freezes, but a cut machine cannot. Compare times, which misses a removal | Each later attempt stamps them before its script runs |
| What of its `TMPDIR`? | One of its own, which would hide the script's files | The old attempt's stays until the last has ended, if a frame has marked it |
| Who holds its licence while the farm is down? | A lien in etcd, which costs a write for each frame. A pause in the matcher after a cold start, which is a guess. A lien from the note, which a user could forge | Nobody. The procedure closes the nodes, and a host that finds too many out ends the excess |

One upgrade of about 35 under load lost a frame with no word. Closing the nodes had moved its need, and the frame's node had stopped without giving the new node a vigil, probably for want of news of the move. A need that has moved now follows its own note.
Another, on three cores with six farms, had a frame that its machine no longer had. Its logs were not kept, and it has not recurred.

The need's node could also count the licences. But every frame of a shot would then see the same excess, and all would give up.

A second build for the tests compiles two files again, with other tags and one more member in each message about kept frames, and has the next version number.

## Not built

A frame has no cgroup of its own.

A need with `--evict park` is not parked for the job's next attempt when the whole farm stops. Its image has PIDs and open streams of the attempt that is lost, and the prototype showed what comes of new ones: a bash wrapper gave 0 with no picture.
It would take aliases for PIDs, a way to join its streams to the new attempt's, and an image whose format lasts from release to release. The note and the record of outputs would serve as they are.
