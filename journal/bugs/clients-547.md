# clients-547: `vp wait` gave 0 for a job whose client could not write its output

With its disk full, `vp run` said that output was lost, and gave 1. `vp wait` and `vp jobs` gave 0 for the same job, with no notice.

**Found by** an independent test of the clients.

**Cause.** Only the client knew.

**Fix.** Once its file has refused a write, the client says so in each answer, and the node that gets one puts a notice on the job's record. Output to a file is written before it is acknowledged, so the job has not ended by then.
A block device and `/dev/full` now count as files.

**Test.** `wait-tells-of-output-that-the-client-lost`.

**Cost.** A client's answer uses a field that was spare. Output that the client drops after the job's end, as at a second Ctrl-C, is still known only to the client.
