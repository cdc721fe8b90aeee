# streams-8: a presumed append lost an identical line with status 0

Also faults-1. If a file's home died in the middle of an append, its heir looked for the bytes in the file, and took the append for made if it found them once.
They could be another writer's. The notice did not forbid success, and was lost if the writer moved.

**Found by** an independent review of version 0.2.0 (f0d7619).

No file system shows who appended, and another writer is always possible. So nothing is presumed any more. If the bytes are not beyond the recorded size the
append is made afresh. If they are, that one write fails with `EIO`, the job does not exit 0, and later writes go on.

Tests: the cases `identical-line-is-not-lost-with-a-logs-node` and `append-is-not-lost-in-silence-when-its-writer-moves`, and
`Recovery.AnAppendIsNeverPresumedToHaveBeenMade`, which replaces a test that asserted the lost line.
`Recovery.EveryWriteIsInTheFileOnceThoughItsHomeDiesInTheMiddleOfOne` and `Recovery.AFileOutlivesItsHomeAndThenItsHeir`
still want every line once, but now let an append fail, if it is in the file and the job fails. So does the fault check `shared_logs_survive`.

Cost: a job fails if a log's home dies between an append and its record, although the line is nearly always there. To tell the two cases apart by the file's
times was considered, and is not sound: another writer may append within a millisecond of the death.
