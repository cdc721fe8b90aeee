# The ledger works in terms, and waits for no settled view

## The problem

A stress test of 2262ee74 found three faults.

- With 40,000 finished jobs, each drain, join or setting stopped all starts and grants for 1.7 to 1.9 s. Every coordinator loaded every record in every view, and the view did not settle before that.
- With 20,000 queued jobs, submission fell from 278 to 58 a second, and with 8,000 another user's `vp jobs` took 42 s. Each write looked at every open question.
- While machines kept failing no view settled, so `vp jobs` gave 75, no `--retry` job ran again, and no lost client was noticed.

Reading found more work for each job: in each view every node repeated all its questions, and the first coordinator sought every first process and watched every job.
Each second, expiry sorted all finished jobs; five times a second, the allowances added up all records; and each page of 34 jobs fetched the progress of all.

## The design

[docs/internals/ledger.md](../docs/internals/ledger.md) has the rules. These were the choices.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| When are the seats the same? | The view says since when (`View::seated_in`) | Comparing with the last view that this node saw. A node that skipped a view must then assume a change, and repeat every question |
| Has a coordinator missed a write? | It follows a chain of stamps, and compares its own with the store's | Loading at each change of seats, which stops all three just when one is new. A count alone: the model shows that a write which timed out is then mistaken for another's |
| Who writes while a new first coordinator loads? | The first that has loaded | The second after its usual 200 ms, for each write |
| How does an inquest hear from everybody? | Directly, in two rounds, with the dead excused | The barrier's tree, which each view breaks. A muster, which belongs to a view and so may be older than the exit |
| Which jobs are watched after a death? | Those whose first process is gone | All, whose watches are then repeated in every view |

Lists and "no such job" wait for a new coordinator's load and rebuild. The load alone would cover every job whose start was confirmed. But a client that has lost the answer to its start looks in a list,
and a `--retry` job that only a former coordinator had heard of would then be submitted twice.

## Models

`ledger_inquest.pml` has four nodes and two seats. With two views, each with any crash and any seating, it has 28.6 million states (stored as hashes) and no error. `make test` searches one view.
Without the second round, the handing on, the load, the fence or the excusing of the dead, it finds an error. Our first version, with a channel for each pair of nodes, did not finish two views in 100 s.
`ledger_archive.pml` has 91,000 states, and finds an error if stamps are taken out of turn or are only counts.
Reruns, reservations and notices of orphans are not modelled. The simulator checks them.

## What went wrong on the way

- A coordinator that restarts in its seat may skip the very view that admitted it. `LostWitnesses` then took another restarted coordinator for a survivor.
- With the narrower watch and a core whose listings still waited for a settled view, a lost job ended after 10.1 s under failures. The two changes have to go together.

## Figures

`many-jobs-do-not-make-a-view-stop-the-farm`, run once: six daemons and etcd on three cores of a busy machine, with 50,000 finished jobs and 20,000 queued.
A bystander runs empty jobs one after another. Each figure is its slowest job around one event.

| Event | Five times, in ms |
|---|---|
| None | 11, 11, 12, 19, 27 |
| A worker is drained and undrained | 14, 14, 18, 21, 22 |
| A worker restarts, which is a death and a join | 20, 26, 32, 33, 41 |
| `vp count` | 12, 15, 15, 17, 20 |

The first thousand queued jobs took 2.5 s to submit, and the last 3.0 s. The matcher's changes were in this build too, and no change here was measured by itself.
A second run, on a busier machine, had medians of 21, 25, 33 and 24 ms, and a worst of 57. `vp jobs` listed 73,000 jobs in 1.8 s.

**The drain of a coordinator then missed 50 ms:** 142, 179, 241, 246 and 299. We did not profile it. By reading, a new term has every node repeat its open questions, of which the counting of frames keeps one for each queued job,
and report each job's progress to the new coordinator. Since 38bae1ac, questions that no client waits for are repeated 200 at a time, and the same case holds this drain to 50 ms too.
