# A local place is the submitting machine's

**The problem.** `/ssd/scene` is a different file on each machine. vproc guessed which a job meant from its arguments and from host names, tied a process to each file that it made there, and moved parents to what their children left.
A review counted 9 open bugs of that mechanism, and 18 filed since 0.3.0. Words cannot show links, options or computed names (operator-6206 to 6208). A removal leaves nothing to tie to (known-11). And a name that nothing tied was another machine's file, or another user's (operator-3100).

**The rule.** For a job, a local place is always that of the machine where it was submitted. A process that reaches it elsewhere goes there, or ends aloud.

## Options

| Option | Result |
|---|---|
| Read arguments better | Each mend had brought the next form. Not tried again |
| Take the disk off the list, and let the comparison of machines send processes to the model | The review ran it: both cases of operator-6208 passed, and 6 of operator-3100's 10. A look before the call loses the race with a file that comes and goes, and equal files are still two files |
| Ask the comparer, by the path's text | By reading: its look stops at the first file server, so `vsh` would miss a link from a shared folder. And the model is not the submitting machine for a workstation's job, or once that is down |
| **An error of the walk, and a cover** | Chosen. Every call on a path is walked already, for real programs and for `vsh`, through every link and interpreter. One test there replaces all the guesses |

The walk goes by the path's text, so it also works where the folder is missing, or the daemon is not root. The mount only closes the gap between the walk and the call.

`/run` is not covered, since each machine's services are there. An argument in it still ties a job's first process.

## What it costs

- Frames that use the place gather on one machine, so per-machine scratch needs `need --local-tmp`. A folder on `PATH` counts as used.
- A need that waits for room at home keeps the room where it began. A wide shot can so hold much of the farm idle. To queue the job's later needs for home alone would mend that, and is not built.
- Even `stat` of the place itself is a use. To let that pass would have made `[ -w /ssd ]` answer for the cover.
- A process waits for a machine that is down, with no limit. A limit of 60 s gave up sound jobs (operator-3010), and one of 30 minutes was only a longer guess. So a job whose log is there no longer goes on without it.
- A drain no longer knows from ties who will need the disk. So a job that has *written* there keeps the node [closed but not sealed](closed-and-sealed.md) until it ends. Reads at home are not trapped, so a job that only reads waits for `vp undrain`.
- Away from home, looks are always trapped if there is a local place, even with `uncompared = ["/*"]`.
