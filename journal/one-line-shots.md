# A shot in one line

## The problem

Somebody tried vproc as a studio would. The guide's frame took a loop and ten options, and its bare `wait` gave 0 if every frame failed, so the next job started on nothing.
With `$(seq ...)` before each `need`, the three test frames that were meant to come first started 14th, 12th and 18th of 18. From bash or Python, each frame cost a real fork and exec.

## The options

| Option | Why not |
|---|---|
| A program of its own, like `xargs`, as that trial proposed | It is a real process, so each frame still costs a fork. It would have to read `need`'s options anyway, to check `-o` and make folders |
| `need --each` as a script that `vsh` runs | A script cannot pass on SIGSTOP or SIGKILL, nor tell a signal to itself from one to its group, which its frames have had already |
| **A managed process that makes each need from options that were read once** | Chosen |

## Figures

Milliseconds until `vp jobs` counts every frame as queued, and then from Ctrl-C to the prompt. Three nodes shared two cores with the client, on a busy machine. Each is one run, of `need --each 1-N -o out/{04} --log logs/{04} sleep 1000`.

| From | 200 frames | 20,000 | 100,000 |
|---|---|---|---|
| A loop of `need &` in `vsh` | 109, 10 | 395, 139 | 1,411, 752 |
| `vsh` | 87, 9 | 312, 108 | 1,066, 568 |
| bash | 93, 12 | 335, 97 | 1,339, 487 |
| Python | 164, 28 | 481, 172 | 1,406, 683 |
| `vsh`, with `--retry 2` | 87, 11 | 1,096, 432 | 5,578, 2,907 |

## Smaller choices

- **A job may have 220,000 processes, and not 200,000.** With `--retry`, 100,000 queued frames are 200,001, and those that ran could not have forked. Queueing only the first 90,000 would have hidden the rest from every count.
- **Other notations are refused, with the right one shown.** `1:240` and `1..240` have a step or an open end in some programs, and a shot of the wrong frames is dear. Blanks round commas, and leading zeros, can mean only one thing, and are taken.
- **A signal is passed to the youngest need first.** Otherwise the running frames end first, and queued ones begin in their room.
- **After a signal to it alone it gives 1, and after one to its group or job it dies of that.** bash goes on with its script after a Ctrl-C unless its child has died of SIGINT.
- **Folders are made as each need is queued,** and not all beforehand. With a folder for each of 100,000 frames, the first would otherwise wait for 100,000 round trips to the file server.
- **A repeated name gets its `~2` from whoever reads the records.** Needs of one job may be queued on different nodes, so no process knows of a repeat.

## The grid in `vp web`

The page had shown "18 of 243" for a shot of 240 frames, since it counted one attempt's runs. The grid shows the needs that `vp status` counts, so the two cannot differ. It was looked at in Chromium with 240 frames and with 20,000.

- A job's row has the shot's counts only while it is open. To read every listed job's history each second would cost the farm too much, so a closed row says that it counts runs.
- The page names a need and never a path. The path is the need's first `-o`, which the history now records.
- OpenEXR is not shown. To convert it, an operator's `vp` would have to decode other users' files. SVG is not shown since it can hold a script.
- One thing is left: a shot that no node could meet prints the same complaint once for each frame.
