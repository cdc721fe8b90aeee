# A reading of the fixes to the clients

Somebody who wrote none of them read the fixes of ops-267, clients-260 to clients-265 and terminal-240 to terminal-244, and tried them on real clusters beside the build from before them.

## Found

**Two fixes had broken something.**

- After [clients-261](../bugs/clients-261.md), a stalled server under `vp run shot >log` kept the shot's trap from running at Ctrl-C, and the shot was killed. That is mended.
  The first form of the mend answered an interrupted job before its write had been tried, so a trap's `cat part && rm part` lost both on a full disk, as it had before clients-261.
- After [clients-265](../bugs/clients-265.md), `vp attach` gave no input to a job that was started detached or with `/dev/null`. That fix was undone.

**Three faults were older than the fixes.**

- Under `vp run shot >log 2>&1`, Ctrl-C did not reach the job while the log's FUSE server stalled. The client's main thread asks whether that file is a terminal, and writes its own notices there.
- Ctrl-C to `vp attach` did not reach a detached job while the server of its output stalled, since the main thread reads that file.
- Two clients that share one open file as their stdin get some lines twice: [clients-269](../bugs/clients-269.md).

**Small things.** A detached start whose node lived, but whose packets to it were dropped, gave 75 after 101 s, and not after the 20 s that [clients-263](../bugs/clients-263.md) states.
`Cluster.run` in Python always gives the job a pipe as its stdin. `vp run --detach --output` accepts a link to `/dev/stdout`. While a log stalls, `vp jobs` says that the client is not answering.

## Tried, with no fault

- While the client's file stalled, the nodes of the client, of shells, of a real writer and of a reader of stdin were drained and then killed. Every line came once and in order. So it did for the surviving writers when the client's node was killed with no drain.
- A stall of 135 s did not hang the job up.
- With the client's disk full, writes failed, a drain returned, and a trap ran after the client's node had died. `vp run` said that output was lost.
- Of 654 detached starts, amid resets, restarts and pauses of the node that was asked, the 644 that gave 0 ran once each, and the 10 that gave 75 did not run. Starts that waited for etcd while their node was paused or unplugged also ran once.
- Thirty SIGHUPs in the first 100 ms of `vp attach`, and one after a Ctrl-Z while its node was paused, all left the job running.
- From a workstation, `--output /dev/null` and `--output ../x` work. The Python client keeps CR and bytes that are not UTF-8.

## The tests

The 14 new cases of these fixes fail on the older build, though `job-finds-its-output-in-the-clients-file-on-a-slow-server` passed there in one run of six. They were run four times each on overloaded cores.
Only `hang-up-of-a-stopped-attach-leaves-a-detached-job-running` failed, since bash leaves its loops when a child of its own is stopped by SIGTSTP. It has been mended, and so has another case with the same wait.
No older test was changed, and the cases' library only gained `far_away`. The two new Python tests were read, and not run.

The fixes of ops-267 and clients-260 were tried only by their own cases. Clients and nodes of different releases were not mixed.
