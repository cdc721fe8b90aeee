# Receipts: not rendering a finished frame twice

**The problem.** After a power cut, a detached `--retry` job ran again by itself within 3 s, and rendered everything again. A script can skip the files that
exist, but then takes a half-written one, or one from an old scene, for a frame. And a shot that ended with three failed frames could only be submitted anew.

## What names a finished command

Fourteen scripts were taken through a power cut, with a wrapper around `need` as the prototype.

| The script | A key of directory and arguments | A receipt |
|---|---|---|
| Parents in vsh, bash, make, xargs, Python | Skips | Skips |
| `rm -rf out`, a regenerated input, `>out/f` | **Wrong output** | Runs again |
| `$$` or `mktemp` in the arguments | Runs again | Runs again |
| A date in the environment, GNU parallel, a script that renames the output | Skips | Runs again |
| `x=$(need ...)` | **Wrong** | **Wrong** |

So a receipt must be asked for, it covers files, and a stream whose bytes somebody may depend on is refused. That is checked in every attempt, the first too, so that nobody finds out at night.

A receipt is an empty file. Its name has digests of the command, of the inputs' stamps and of the outputs' stamps. A stamp is a path, inode, size, mtime and ctime.

| Rejected | Why |
|---|---|
| Hashes of the contents | Every attempt would read every scene, texture and picture |
| Records in etcd | 1.4 million frames a day, and each new coordinator loads every record |
| One file for each output, with the stamps inside | It can be torn, and a dead node's late write replaces a newer one. The model has that history |
| A parent in the room that waits and then records | It changes the command's PID, and cannot see a signal that is sent to the renderer itself |
| Recording by `need --retry`, beside the script | Frames that outlive their script would get none |
| Status 2 for any stdin that is a pipe or a file | `make -j` gives all recipes but one a broken pipe, and `while read ...; done <list` is the usual loop |
| Replacing any stdin by `/dev/null` | Our first rule. `need -o out filter <in` wrote an empty file, with status 0 and a receipt. Now `vsh` refuses the need's own redirection or pipe, and any other becomes a `/dev/null` that cannot be read. A program that ignores that error still gets a receipt |
| Status 2 for a shell function | All the shell's variables and functions go into the digest instead |

## The rules

`models/receipts.py` searches one frame through three attempts and any three mishaps, for three habits of the script: 7,766 to 24,507 states. Taking out any of its nine rules gives a wrong skip or a repeated frame.
These were not in the prototype.

- **Stamps count only while the exit waits.** SIGKILL does not wait for a stalled server. An agent that took the stamps and made the receipt in one call could do so much later, for another attempt's half picture. So there are two calls, and the daemon looks in between.
- **A disturbance travels with exit reports.** A mark on the need's room would be on two nodes during a move. Each process has its own mark, which moves with it, and a parent inherits it from a child's exit.
- **What disturbs.** Any signal to the command's own process, and any to a descendant from outside the need. So `xvfb-run` may end its server. A signal from the process's machine never passes the core, so the agent tells of it.
  Stop and continue count only if a handler runs, or pausing a job would void every running frame. Our first rule asked the core whether the signal was caught, and was wrong for real programs, whose host catches them all.
- **One tick of the file's clock passes** after the stamps are taken, 11 ms or for times in whole seconds 2 s. Otherwise `need -o f render; echo >f` could leave the stamp as it was.
- **Inputs are stamped when the need has its room,** and not when it is queued. An edit meanwhile would make a good frame run again.
- **The digest leaves out what the layer adds to `PATH`,** and bash's `_`. We had missed that. Where `vsh`'s folder is read-only, each machine has its own folder for `need`, and an attempt that began on another rendered everything again. It showed only as a slow figure.

## `VP_RESUME` in a later attempt

A frame that had been evicted began afresh if its script was lost too. That was nearly all of [a night's waste](night.md).

| Option | Why not, or why |
|---|---|
| A receipt for each eviction, with the outputs' stamps | A power cut leaves none, and voids an earlier one, since the resumed run has written on |
| A mark for the command and its inputs, made as it begins | The scene is edited, and the next run is lost before it has removed the old checkpoint. The third would resume from that |
| **A folder for the outputs, with a mark for every command and inputs that ever began to make them** | Built. Marks are only added, so one that lands late can only cause doubt |

One more file there says that the last run did not end by itself. It is removed before a failure is reported, or a bad checkpoint would fail every `vp resume`. It is also removed before the receipt is made, or a finished picture that was damaged later would pass for a checkpoint.
The price is that a frame whose scene has once changed never resumes across the job's attempts again.

## Whose checkpoint it is

Marks tell only of one job's needs. Another job's preview, and the picture of an earlier submission, both passed for checkpoints. So a need now resumes only if every file among its outputs is shown to be its own.

| How to know that nothing changed after a run stopped | Verdict |
|---|---|
| Marks that all of a user's jobs share | They miss other users, and anything done by hand |
| The time at which the run stopped | A checkpoint is saved milliseconds before that, so a small skew of the server's clock would cost each one |
| **Stamps, taken by `need --retry` as it collects the attempt, or as that is frozen** | Built |
| **The time at which the job's attempt ended** | Built, for a run that was cut short with its job, when nobody can take stamps. The server's clock is read from a file beside the receipts |

A `need --retry` that is told to end with a detached job takes stamps too. Processes of the run may outlast it, so the next attempt accepts either those stamps or the time.

Jobs without `--retry` have no folder, so the attempt tells its `need` which files it found, and waits up to 2 s to be heard.
At first an evicted attempt's room was free before its stamps were taken. We thought that no preview could be so quick, but one in eight was. So its exit now waits for them, for up to 2 s.
A write that is made while the run still goes on, or while its node awaits a verdict, passes for the need's own.

## The cost

On three machines that shared three busy cores, 2,000 frames that do nothing took 4.6 s without `-o` and 5.8 s with it, in one run each. A later attempt skipped them all in 0.10 to 0.14 s.
A job whose one frame has a folder of 20,000 files as its input took under 1 s.

## Limits

- An input that is not listed is the user's risk, and so is a program that writes to the outputs from outside the need while it runs.
- [A later decision](finished-needs.md) covers descendants that outlive the command, and stdin.
- Each coordinator removes the folder as the last record expires. If all are lost at that moment, or the cluster is taken down for good, it stays.
