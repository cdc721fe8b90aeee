# promises-41: after a drain beside a stopped client, `vp run` gives 0 and `vp wait` gives 1

The promise check met it in seed 710105, as a breach of P72. A job's client was stopped for 2.4 s, and a node was drained meanwhile. No node failed and nobody sent SIGKILL.
`vp run` printed every line and gave 0. The job's record had status 1, and "a process ended while the job's client was not answering, so its last output may be missing".

**Found by** [the promise check](../promise-runs.md).

By reading, a process that dies on a draining node passes output that a silent client has not acknowledged (`Exits::awaits_debt`), and `Exits::leave_debt` then notes a doubt. A shell's `sleep` is probably enough, if it ends while the shell is leaving.
Since [core-60](core-60.md) that notice forbids success on the record, and only a `vp run` that never reconnected sets it aside. That file counts this as a cost of SIGKILL, but an ordinary drain has it too, although the contract says that a drain hands such output to another node.

Seed 720102 had the same two statuses with no drain: the client was stopped while three nodes were killed. That was not traced, and has no case.

A `sleep` now waits alive for the output that it answers for, as a shell does, so a drain moves it together with that output.
The case is `job-has-one-status-after-a-drain-beside-its-stopped-client`, which races, and failed six times of ten before.

**Open at 2262ee74.** A process that is already dead cannot be moved: one that a signal has killed, or a real program that has exited. `job-has-one-status-after-a-drain-passes-a-killed-frames-line` shows it.
Its output and its unreported exit would have to go to another node together, or else the client's node would have to keep the job from ending, and take the notice back once the client had answered. Neither has been tried.

**Mended.** Only the record decides now. When the job ends, the client's node withdraws the doubt if the client has had one connection and is answering, and tells it only once that is stored. `vp wait` waits up to 2 s for that word. If the client is still silent then, the job fails for all who ask. This covers the sightings with a crash and no drain, where the client also set aside a doubt that the record kept.
