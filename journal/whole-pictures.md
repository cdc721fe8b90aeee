# One verdict for a frame

**The problem.** vproc often knew that a run was bad, withheld its receipt, and gave 0. Four places each decided a part, and each passed over what it could not tell ([frames-9003](bugs/frames-9003.md), [frames-9004](bugs/frames-9004.md)).
And the manual's Blender line, with Overwrite off, gave 0 with an empty picture after one machine's failure ([frames-9002](bugs/frames-9002.md)).

Now `Outcomes` only gathers evidence, and `verdict_on` gives one of three results: failed, done, or done without a receipt.

## Which signals cast doubt

| Option | Verdict |
|---|---|
| Fail every run that loses its receipt for a signal | A terminal's new size, Ctrl-Z, or a script's own `kill 0` would fail sound frames |
| Only TERM, INT and HUP | Renderers also save and exit at USR1 |
| **Any that ends a program by default, from outside the need** | Built. Each need around a process is judged by itself |

Our first form failed a frame that ignored SIGHUP. The core does not know a real program's dispositions, so it now notes the signal, the agent takes that back if it was ignored, and the rest count at the process's death.
Having the agent report those that are handled would miss `sigwait` and `signalfd`.

## Half pictures

| Option | Verdict |
|---|---|
| Only stamp before each run | The shot fails aloud after every machine's failure, and each resume fails again |
| Each attempt writes under a name of its own | vproc does not know where the command gets its path from |
| Remove the outputs before each run | Last night's picture may be the only good one |
| Set aside every file that an unfinished run changed | A log or a database would begin empty, and the job would give 0 |
| **Set aside one that the run made, or left shorter than it found** | Built. Neither can still hold what was there. An empty one is removed |

The mark is for each file, not each need, so that two needs find out that they share one. It is a symbolic link: one call makes it whole, and it needs no `fsync`, since losing it only makes the next run fail aloud.
It is marked as done after the receipt has been written. A later attempt of the same need heeds even that, since a node may fail between the verdict and its report.

We first took any such file for the run's own, and hid other jobs' work ([fixes-10101](bugs/fixes-10101.md)). One form of that is [open](bugs/frames-9015.md).

A run that has a checkpoint keeps its files, since the checkpoint may say how much of them is written. Files in a folder are left, and the next run fails unless it writes each again.
That fails a simulation which keeps its finished steps in a folder of `-o` and has no checkpoint. We cannot tell it from a renderer that skips half a layer.

**It also makes late writes harmless.** A write that passes the fence names the old file by its handle, and the next run has made a new one. That covers a request that a stalled server carries out later, a delegation and stopped clocks, for files that are set aside: `late-write-that-passes-the-fence-misses-the-retrys-picture`.
It would have hidden a broken fence from the cases on late writes, whose pictures are therefore made beforehand, empty. For other files we found no fix on the client: only the server could refuse a request that it already has.

**Cost.** A run that another may follow makes one link and renames it, for each output, and lists a folder of `-o` once more. Its time has not been measured on a file server.
