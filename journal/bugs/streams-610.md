# streams-610: a permit on trust could miss a stalled keeper

This is what [streams-600](streams-600.md) left. **Found by** reading, and staged.

**Cause.** After a change of coordinators, a log's new registrar must hear from every node. A client waited only 1 s for that, or 11 s for a silent registrar, and then appended by itself. Its job failed if a keeper was named later, but might have ended with 0 by then.

**A fix that was not enough.** The wait for a silent registrar was raised from 1 s to 11 s. Any limit leaves the same hole behind it.

**Mended.** A client never appends without a permit, and none is given on trust. The job's output waits, and so does its end.
The trust had been added for the two cases `*-granted-beside-a-busy-machine-without-tcp`. They now pass without it, since a registrar that keeps its seat keeps its table.

**Two siblings,** found by reading.
- A client whose job had ended wrote what it still held with no permit. That happens if the job is killed while the client is stopped, or if a lost node's last words come just before the end. It now asks any node (`SeekPermits`). If the log has a keeper, or no node answers, it says that output was lost and does not exit 0: the job that would open the log is gone.
- After a change of gateways a client might ask twice, and take the first answer for the second, which made the permit last too long. Questions are now numbered.

**Tests.** `client-appends-to-a-log-whose-keeper-pauses-as-a-coordinator-dies`, `client-appends-after-its-job-was-killed`, and `Permits.*` in the simulator.

**Cost.** If the coordinators change while a busy machine has no data path, [no muster ends](membership-7.md), and a client's own appends wait until that is mended. So do the farm's own new openings with `>>`, as they did before.
