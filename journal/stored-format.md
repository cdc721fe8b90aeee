# A stored format that can grow, and an upgrade with no option

## The problem

Records in etcd used the codec of messages, which goes by position. The ledger skipped a record that it could not decode, so one added field dropped every job
without a word ([ops-600](bugs/ops-600.md)). The cure at the time spliced bytes into an old record and decoded it with the live struct, so the next field would have broken that too.
A retried job's plan had no cure: after an upgrade it was "started by another version", and never ran again.
And a daemon refused a charter of another protocol, so `vp cluster up` on a kept cluster said nothing for a minute and then failed.

## The format

| Option | For | Against |
|---|---|---|
| A version number before the positional bytes | Smallest | Each added field needs a frozen copy of the struct and a conversion |
| JSON (nlohmann) | Readable with `etcdctl` | Commands, paths and environments are bytes, not UTF-8. Every view writes the whole charter, which would have 18 names for each node |
| Protobuf with generated code | The usual choice | A second struct for each of ours, and two lines of copying for each field, either of which can be forgotten |
| **Protobuf's encoding by protozero, with a table of numbers beside each struct** | One line for each field, and the build fails without it. Already a dependency | 170 lines of templates of our own |

Only the last was built; the others were judged by reading. Every scalar is written, even a zero: `Notice::forbids_success` changed its default between two releases,
and leaving defaults out would have changed the meaning of stored notices.

The numbers are the positions that the fields had in protocol 7. So the migration is a set of frozen structs of plain types, read by position and written by number.
It is in a layer that cannot include the live structs. Records are converted as they are read, and not rewritten: finished ones expire within a day, and the others are written when they end.

Pleas, proofs of a mandate and the mark of the last write are only ever compared, and counts and revocations are text, so those are unchanged. A daemon keeps nothing on its disk.
A workstation's ticket file still goes by position. It lasts a week, and one that cannot be read is refused aloud.

A record that cannot be read is logged and replaced by one that keeps the job listed, with a notice that forbids status 0. The same transaction keeps its bytes under `unreadable/`.
To stop loading instead would have let one bad record stop the farm.

## Starting on an earlier protocol's charter

To take the seat at once would be wrong: after one machine was upgraded by mistake, its daemon would write a charter that the running farm cannot read.
The two cannot hear each other, so the evidence has to come from the store. A daemon at a coordinator's address knows that this coordinator has stopped. Any other then proves its mandate by a write every second, and soon commits a verdict.
So it watches the view and the proofs for a mandate and an eighth, 6.75 s by default, counting only time in which the store answers.
If every coordinator of a running farm is upgraded or down for that long, the rest have lost their leases, and their work is then put down to node failure.

## What holds each release's data

| Release | Records | History | Receipts |
|---|---|---|---|
| f0d7619, 2262ee74 | A recorded store | It had none | It had none |
| 949b455b | A recorded store | Recorded | Their rule is the next one's, by reading |
| 9c80b441 | A recorded store | Recorded | A case makes one by their rule, and passed on that build too. `make test-upgrade` uses real ones |
| 0.4.0 | A recorded store, with a queued job, a resumed shot and tags | Recorded | The same rule |

A receipt's name has its files' inodes and times, so none can be recorded. Our first plan was to record at least the digest of its command. That has `VP_FARM` in it, which differs for each cluster.

The store of 0.4.0 was recorded before that release's last fixes. No sample holds its skips, checkpoints, models' logs or declared folders.

Old programs need not run. `vp` no longer allows for a node that lacks the request `may run`. A node still serves `ping` and `interrupt` to a client of an earlier protocol, which is about ten lines, and has no test.
