# membership-17: an etcd member that was put back with its machine's memory could lose a status

**How it showed.** One member's data and its note in `/dev/shm` were both put back from a copy. It voted at once, and `vp wait` said "no such job" of a status that it had told.

**Found by** an independent review of version 0.2.0 (f0d7619), which staged what was already on record as a limit.

**Cause.** The note described only the contents of the log, which a copy shares.

**Fix.** The note also has the log file's time of change, which no copy has. Such a member now waits for both others, as after a reboot.

**Test.** `status-survives-one-etcd-machine-put-back-from-a-snapshot`.

**Cost.** After a `chown` or `chmod` of its log, a stopped member waits for both others too.

**Still open.** A snapshot of a whole virtual machine, memory and disk blocks alike, is the same bit for bit as the machine was. No fix keeps the promise that any two members of etcd are enough. Take two runs:

1. C is down. A and B store a status, which is told. B and every daemon die. A is put back to before the status, and C returns.
2. C is down. A stops at the moment of the snapshot, so the status is never stored or told. B and every daemon die. A goes on, and C returns.

A, C and the new daemons hold the same bytes in both, and hear the same. In the second they must serve without B, which may be gone for good, and so they do in the first.
In general a write to w members of three survives one that goes back only if it is read from 5 - w of them. So either every write or every recovery needs all three.

**What was considered.**

- *Drop the note,* so that a member that starts needs both others. The case would pass. But `test_members_that_only_crashed_need_no_third` is the second run, and would fail. And the loss would remain
  whenever A's etcd was running in the snapshot and C was cut off or paused, since then no member starts and no guard runs.
- *Keep the note in a process, or tie it to its own inode.* That defeats the way in which the case copies the note, and no real snapshot.
- *Ask a witness outside etcd.* The coordinators are one, and write a lost record again if any of them lives. With all of them dead too, only a second store on the nodes' disks would remember.

The rest of K4 is the same run with a false `vouch` or copies of all disks. So is a member that reboots within 100 ms of its promotion, and says that it has no log, while another's disk is put back. That was not staged.
`status-survives-one-etcd-machine-put-back-bit-for-bit` shows the bug.

A user sees: if one etcd machine is put back from a snapshot of its disk and memory, while the member that has the latest records and every coordinator are down, `vp wait` can say "no such job" of a status that it has told.

**Now a stated limit,** which is no fix. A machine whose memory is put back is outside the fault model, as this bug's entry shows that it must be. The case `status-survives-one-etcd-disk-put-back-bit-for-bit` asserts what is promised, in place of `status-survives-one-etcd-machine-put-back-bit-for-bit`.

**Open.** If an etcd machine is put back from a snapshot of its disk and memory, while the other member that has a job's status and all the coordinators are down, that status is lost.
The case `status-survives-one-etcd-machine-put-back-bit-for-bit` asks for the right result, and is expected to fail.

**An independent reading of the argument.** It holds as long as two members that merely crashed need no third. A hypervisor's generation ID would tell the two cases apart, where there is one.

**Ended as a stated limit,** which is no fix: [it has no fix](../same-on-linux.md). `status-survives-one-etcd-disk-put-back-bit-for-bit` asserts what is promised, in place of `status-survives-one-etcd-machine-put-back-bit-for-bit`.
