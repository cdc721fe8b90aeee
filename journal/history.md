# The history of frames

**The problem.** Next morning, nobody could say how long a frame had taken, how much memory it had used, or what a show had held. A job's record in etcd had counts and its first 300 failures, for a day.

## Who writes

| Option | Why not, or why |
|---|---|
| etcd | 1.4 million attempts are 630 MB, and etcd holds 2 GiB in all |
| Each job's agent, as its user | A user could forge his own bill. An attempt that dies with its node is never written |
| Each node, to a file of its own | The same loss, and `vp frames` would open up to 4,000 files |
| **One coordinator, the scribe** | Coordinators already hear of each beginning and end, so the record rides in the same packets. A job has one file |

Only the last was built. A thread could not do the writing: one that is stuck in a file server keeps a killed daemon's ports bound.

The job's origin was at first told too, as it is of progress. But it is also the node that forks the frames, and the busiest.
For 100,000 empty frames its processor time rose from 3.35 s to 4.14 s, and grants fell from 29,700-31,300 a second to 22,100-26,000. It is no longer told.
That matters only if a frame's node dies together with all three coordinators, and then the job's counts name the gap.

## Once

Whoever holds an ended attempt asks the scribe each second whether it is written, and gives it to a scribe that lacks it. The writer drops repeats.
We thought that enough, but with the server stalled and the coordinators restarted in turn, 61 frames of 100 were lost, and named as a gap: no failure's copy was replaced. Holders now give theirs to each new coordinator.

A scribe that has been replaced may still have a write stuck in the file server. With one file for all scribes, NFS would let that write land on the new one's lines, and a lock would make the new one wait for a stalled machine.
So each term has its own file, and copies the earlier ones into it. `models/history.pml` shows that each of its three rules is needed. A late write can repeat a line until the job's next write, and readers drop it.

An attempt whose node dies is *presumed* lost after 2 s. It may have just moved, so its true end replaces that line.

**Known to be rough.**
- An attempt that is lost between two nodes, or while parked, shows as queued until its job ends. One that was put back in the queue for want of a process, and is killed there, is then called lost, with `exact` false.
- Time held ends with the command, though its descendants may keep the room longer.
- While a need moves, what its last programs use on the old node is not counted.

## Who reads

The client asks the scribe for what is not yet written, and then reads the files. So a question waits for no write, and costs a daemon no parsing. A workstation that lacks the folder copies the files through a node, and runs the same code on the copy. Queued frames come from the listing of processes, which is exact while they move.
