# An etcd member cannot know that its disk is old

**The problem.** With one member down, a job ends with status 7. The other two stop, one is put back from a copy made while it ran, and it is started beside the one that was down.
They elect a leader, and `vp jobs` lists nothing. Our [earlier marks and counts](faults-found.md#an-etcd-member-that-voted-with-an-empty-disk) lay on the same disk, and were copied with it.

No rule that looks only at those two members can help. They hold the same bytes as if the first had simply crashed when the copy was made. So a member must hear from the third,
or from something that is not a disk.

## Options

| Option | Verdict |
|---|---|
| Wait until all three are back, then start them | Not enough. The two with the lesser logs are a majority, and may win. Choosing the two by name lost the job in our test |
| Wait for all three, and hold back the least log | Kept. The guard reads the end of etcd's log itself, since only a running etcd would say, and that one votes |
| With the other two running, always rejoin as a learner | Kept only for a log that is empty or has a replaced ID. It is as quick on a small store (0.31 s against 0.23 s), but deletes a disk that is nearly always good, and etcd refuses it for 5 s after a member has connected |
| With the other two running, write through each, change the leader, and start | Kept. After the writes, the member has forgotten nothing that either lacks. Without the change of leader etcd aborts, as the leader remembers a longer log |
| Only those rules | Safe, but with one member dead a mere crash of another would stop etcd until the operator came. We promise that one member's return is enough |
| Let the machine's memory testify | Kept. A process beside etcd notes the log's last checksum in `/dev/shm` when etcd ends. It costs 1.4 MB (proportional), and leaves the wait to reboots and changed disks |
| Let the daemons remember, and refuse a store that has gone back | Not as the cure: by then the new leader is overwriting the only good log, and the daemons may have died with the members. Kept as a second line, below |

What remains is real: **a member that reboots while another is down waits,** for that one or for `vp cluster vouch`. And a new farm needs all three machines.

## What it costs

Seconds until the `vp cluster` command returns; median and worst of 10, with 4 nodes, both builds side by side on a busy shared machine.

| | Before | After |
|---|---|---|
| A new cluster | 2.58, 2.89 | 2.49, 3.00 |
| One member, after a crash | 0.12, 0.12 | 0.07, 0.11 |
| One member, with no testimony, as after a reboot | as above | 0.23, 0.24 |
| One member, wiped | 0.26, 0.35 | 0.31, 0.32 |
| Everything, after `down --keep` | 1.21, 1.65 | 2.33, 3.12 |

The second row gains only because `vp` now polls more often. A new cluster varies with etcd's first election: another run of the old build had a median of 1.85.

## What we got wrong

- **The last founder was replaced as a learner,** and a new cluster took 6 s. We took a member with a name for one that had run, but founders have names from the start.
- **A cluster that stopped just after a replacement never started again,** 12 times of 12. The two that started could elect nobody: as we read it, their logs had the promotion, but not that it was committed.
  The new member now makes one more write before it counts as a voter: 0 of 20. The script that took the timings found this, and no test had.
- **Two tests passed with the rule that they test removed.** The member with the lost status rejoined, kept its own diverged copy, and answered from it. The tests now stop it before they ask.
- **A reboot during a replacement stopped etcd for good,** with all three machines up. A second reader found it. The member waited for a write that needed its own vote, and the learner, which ran, answered no roll call.
  The learner's witness now ends it when it finds another waiting. A joining member says that it has no log, even just after its promotion, so one more failure in that moment could still let an old disk vote.
- **The advice to vouch spoke of one disk.** That reader vouched for a true one, and lost a status: the member beside it was the copy, and had started because its log was the longer. The advice now names both.

## Checks

`tests/e2e/test_old_disk.py` has the stories. A throwaway script also crashed, "rebooted", started, emptied and restored members at random under a writer, with one bad disk a round. In 126 rounds, with 306 bad disks,
none of 6,817 acknowledged keys was missing from any member, and every round healed with no command but a start. The old build needed the operator within five rounds, in each of three runs.

**Under systemd** 252, in three `systemd-nspawn` containers with the package: founding, a restart and a SIGKILL with another member down, an old disk after a loss of power, an empty disk, `vouch`, and a loss of
power everywhere. Every status survived. That was before the extra write after a promotion. The containers shared a control group, so we repeated the restart and the SIGKILL with one alone: systemd lets the witness finish.

## If the store goes back all the same

That takes a false `vouch`, copies of every disk, or an etcd that is not ours. With all three disks put back under running daemons, a job's status was gone once they had been restarted.
By our reading, a restarted coordinator could also make other views under the numbers of the lost ones.

- **Job records** merge in any order, so the first coordinator now writes again whatever it misses in a load.
- **Views** cannot be put back, since a daemon that was cut off would put back one that is not the last. A daemon that finds the store behind it gives the record a new cluster ID and a far higher number, by
  compare-and-swap. No running daemon can then write, and all must be restarted, which ends the running jobs.

Both need a daemon that remembers, and that looks first. A coordinator that is restarted in the 2 s before can still bring the store level unseen. That is not closed.
