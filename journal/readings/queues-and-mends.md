# A reading of the fixes to queues, drains and a blocked client, and of later mends

The reader had written none of this code. Each fault below was seen on the real programs, and went away when its trigger was left out.
"The old build" is that of commit 7e866212. This page says what was found, and not what has been mended since.

## What was read

- The fixes room-400, core-401, room-402, room-403, core-404, clients-405 and clients-406. The entries from membership-407 to streams-411 describe open bugs, and change no code.
- The mends of room-200, room-201, room-204, core-200 to core-203, files-224, files-232 and streams-226.
- The fixes clients-270, clients-271, files-223 and files-420, and the last mend of clients-261.

## What was found

| What a user sees | Cause | In the old build |
|---|---|---|
| `need --retry ./encoder >result` leaves `HEADHEADbodytail`, and the job gives 0. The lost attempt had sized its file with `ftruncate`, had written ahead with `pwrite`, or was overwriting a longer file. | The mend of room-201 takes a file that is longer than its offset for one with another writer, and allows the retry with the offset where it is. | Wrong too. By reading, the first fix of room-201 had refused this retry. |
| After `nohup vp run shot &` and a logout, `/dev/tty` still opens, and a write to it makes the job give 1. | Since clients-406 such a job has a terminal for good, and the error of that write counts as lost output. | Right. |
| On a mount with local locks, a free record is refused or waited for, if the lock is counted from the offset, as with `lockf`, or from the end. | files-223 claims the whole file for such a lock. | Right for a lock from the end, and wrong for `lockf`. |
| A trap's `cat part && rm part` loses both if the server of the client's file stalls for some seconds at Ctrl-C. `vp run` says that output was lost. | The write is acknowledged because it is slow, and is dropped 2 s after the job has ended. | Wrong too. |
| A stopped client on a workstation loses its job when the nodes of its ticket are down, although later nodes are up. | The standby is forked before the addresses of core-202 have been learned. | Not tried. It lacks core-202 altogether. |
| `vp drain --wait` and a shot in `/tmp` wait for each other, if its frames want a tag that only that machine has. | room-402 helps only a need that is known to be tied, and that is learned only by refusing a grant on another machine. | Not tried. It lacks room-402 altogether. |

The two cases of core-404 wait in a loop for a child that SIGTSTP stops. Bash leaves its loops when it hears of such a stop, so their set-up failed about twice in a hundred tries.
With the wait in a child shell, it did not fail in 300.

## What held

- A moved attempt that had read its input was never tried again on what was left. The input was a pipe, a FIFO, a here-document, a process substitution or the client's stdin, under `vsh`, bash or Python.
- An append to a log that could not be opened again (files-232) always made the job give 1 and name the log, in the foreground and through `vp wait`. Reading showed no path on which that notice is left out.
- Readers on three nodes, interrupted by timers while one node was paused, got every byte of 60 pipes once (streams-226).
- A queue of 300 frames came back to its parent after a drain that was called off at once. A tied queue ran under a drain with `--retry`, with two nodes on its machine, and with every node draining.
- With all three streams redirected, `getpass`, `stty`, Ctrl-C, a script that stops itself and typing ahead behaved as on Linux.
- `vp attach` gave all of 23 MB of a detached job's last output to a slow reader.
- On a mount with local locks, six frames made 2,735 updates under random ranges and lost none. SQLite kept all rows with its default journal, and three jobs kept all theirs in WAL mode.

Since files-224, a pattern such as `*/scene` takes its process to the job's own machine if any one folder that it passes is a link into `/tmp`. Six background loops that had used three machines then all ran on one.
The answer is right, and this is a cost.

## The tests

Twenty-one of the new cases passed twice, eight at a time on four cores. Eighteen of them fail on the old build. The other three guard against faults that earlier fixes had brought in.

Commits 8f2db71e, 7c524bf7 and fe73e664 changed how four cases wait. They judge the same outcomes as before, and all four still fail on the old build, so they are as strict.
The case of a short pause now has a lease of 15 s, which only keeps the pause from ending in a verdict.

core-200, core-201 and core-203 were only read. core-401, room-403, room-204 and clients-270 were read, and tried only by their own cases.
