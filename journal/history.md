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
- An attempt that is lost between two nodes, or while parked, shows as queued until its job ends.
- Time held ends with the command, though its descendants may keep the room longer.
- While a need moves, what its last programs use on the old node is not counted.

## Who reads

The client asks the scribe for what is not yet written, and then reads the files. So a question waits for no write, and costs a daemon no parsing. A workstation that lacks the folder copies the files through a node, and runs the same code on the copy. Queued frames come from the listing of processes, which is exact while they move.

## Where root is squashed

At first a file was believed for its owner. Most file servers give root's files to `nobody`, so whoever ran as that user could rewrite the bills. We then found that a link of `nobody`'s in the folder
made a daemon read any of root's files for a client ([room-705](bugs/room-705.md)).

| Option | Why not, or why |
|---|---|
| A MAC on each line | Clients read the files, and must not have the key. Daemons would have to read 630 MB for each `vp usage` |
| A signature on each write, by itself | Frames end one at a time, so most writes are one line. At roughly 0.1 ms each, 1.4 million would take minutes to check |
| Each job's digest in etcd | It must last a year, and a job's record lasts a day. It would also cost a write there for each frame |
| A file of seals beside the lines | A second sync for each write, and a reader can find the two out of step |
| **A signature of the whole file so far, in its last line** | One check for a file. If that fails, a binary search finds the last seal that holds |

Only the last was built. Seals are checked only where `nobody` owns a folder. Otherwise a new cluster on an old `scratch` would call all of its history forged.

A seal cannot show that a whole job has gone, so each job's end names the job that ended before it. A coordinator remembers that, and after a restart finds it among the records.
An index file was rejected, since it can be cut short as easily as a folder is removed. To prune old jobs looks the same as an attack, so without `--since` that is a warning.

## What it costs

Sixteen nodes shared four cores of a busy host, and builds alternated. All figures are grants a second for one job, so the node of its script is the limit.

| Frames | Builds | Without the history | With it | Medians |
|---|---|---|---|---|
| 5,000 of `/bin/true` | `-O1` | 1,730, 2,004, 1,939, 1,952 | 1,811, 1,937, 1,885, 1,960 | -2% |
| 100,000 empty shell functions | `-O1` | 20,744, 18,001, 20,875, 21,797, 22,252, 23,181 | 15,199, 17,220, 18,202, 23,095, 19,404, 19,800 | -12% |
| The same | `-O2`: 1c6d9aaa against 6f9cdc2b, which also has steering and parking | 36,121, 31,480, 33,560, 27,603 | 27,606, 27,741, 22,917, 25,598 | -18% |

The aim was a tenth at most. **Real programs meet it, and empty frames miss it.** Two earlier series at `-O1` gave -9% and -19%.
The script's node does 6% more work, spread thinly over its profile, and the rest is probably the other nodes' work on the same four cores.
Writing each line directly, and not through a JSON tree, took the writer from 0.77 s to about 0.35 s for 100,000, and made no visible difference to grants.

`bench/history.py`, at `-O1` and after a restart: `vp frames` took 1.05, 1.00 and 1.09 s for 100,000 frames, and `vp usage` 2.24, 2.15 and 2.41 s for 1.4 million.
Thirteen of those 14 jobs are copies of the first, and the files were in memory. Neither has been timed on NFS. One job is read by one thread.

## On a quiet machine

We had blamed the history, but a profile of the script's node at `-O2` gave it only 4% of that node's time. The node did 17% more in all. The rest was spread over each frame's move, whose messages had grown. An eighth of the time went on appending bytes to strings one at a time.

| Change | Gain by itself |
|---|---|
| A turn's news goes in one message, with only the end of an attempt that also began in it | 6%, from 33,600 to 35,500. Each coordinator does 13 to 25% less |
| The encoder gathers bytes in a buffer of its own. A message of 151 bytes takes 170 ns, and not 590 | 9%, to 38,700 |
| Three copies fewer for each grant | About 1% of the profile. It was not timed |
| [A plain map for errands, and two strings that grow less](paths/grants-small-savings.patch) | None: the script's node used 2.5 s with and without. Not kept |

Those are medians of eight runs at `-O1`, on four cores of a busy host. Then 2262ee74 and 420b1b9c, which has the first two, ran alternately five times at `-O2`, on 32 cores that ran nothing else.

| The script's node | 2262ee74 | 420b1b9c | Medians |
|---|---|---|---|
| 5, a worker | 48,400 (34,800 to 54,400) | 41,300 (39,900 to 45,200) | **-15%** |
| 5, with the cluster on four cores | 43,800 (32,800 to 48,900) | 39,700 (35,200 to 41,000) | -9% |
| 14, which was the matcher in our own runs | 49,500 (45,000 to 52,600) | 36,800 (35,000 to 41,000) | **-26%** |

**So empty frames still miss the tenth.** The profile is now flat. Half of the node's time is the move of each frame by itself, in two phases, and about a tenth is requests that it sends to itself.
To send granted frames in batches, as new children are sent, would save most of that. We did not build it: a batch is committed unasked, so a silent machine would kill frames that had never begun.

## A second try

[The notes that correct a dead node's counts](bugs/room-72.md) added about 2.5% to the profile of the script's node. [Four small savings](paths/grants-cheaper-moves.patch) were then tried, at `-O1` on four cores of a loaded host, with four runs of each build.

| Change | The script's node's processor time |
|---|---|
| A hash map for moves, two strings reserved, and a coarse clock between messages | About 3% less, relative to the matcher's node. They were not timed apart |
| The small heap takes objects of up to 1,024 bytes | About 3% less again, for 30 KB on each idle node |
| All together | 9% less in one series, and 6% in another |

The runs varied by more than that. None of it was kept, since it was not timed on a quiet machine or run through the cases. So the tenth is still missed.

With seals checked (`bench/history.py --sealed`), f07d405f took 1.5 s for `vp frames` of 100,000 and 3.5 s for `vp usage` of 1.4 million, in one run on those cores.

## Tests that changed

- `progress_test.cc` checked the record's list of failures, and now checks every attempt in the history. The test of that list's cap went with the cap. Lists that earlier builds stored are still shown.
- The page's test first expected a requeued frame to run again at once. It keeps its place, but its core went to the next frame in 22 tries of 25. The test now frees another.
