# membership-17: an etcd member that was put back with its machine's memory could lose a status

**How it showed.** One member's data and its note in `/dev/shm` were both put back from a copy. It voted at once, and `vp wait` said "no such job" of a status that it had told.

**Cause.** The note described only the contents of the log, which a copy shares.

**Fix.** The note also has the log file's time of change, which no copy has. Such a member now waits for both others, as after a reboot.

**Test.** `status-survives-one-etcd-machine-put-back-from-a-snapshot`.

**Cost.** After a `chown` or `chmod` of its log, a stopped member waits for both others too.

**Still open.** A snapshot of a whole virtual machine, memory and disk blocks alike, is the same bit for bit as the machine was. No guard on it can tell, and if etcd was running then, no guard runs at all.
Dropping the note would cover only snapshots taken while etcd was down, and would make a crash of one member, while another is down, wait for the operator. A false `vouch`, and copies of all disks, remain too.
`status-survives-one-etcd-machine-put-back-bit-for-bit` shows it.

A user sees: if one etcd machine is put back from a snapshot of its disk and memory, while the member that has the latest records is down, `vp wait` can say "no such job" of a status that it has told.
