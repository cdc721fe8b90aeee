# core-4: a `--retry` job was run again after Ctrl-C, or after `vp kill -KILL --job` had returned 0

The node of the first process was silent, so the job looked hung, and its user stopped it. At the verdict the job was run again under a new ID. Only a recorded grace forbade that,
and it was recorded after the verdict; `vp kill` recorded nothing.

**Found by** an independent review of version 0.2.0 (f0d7619).

Ctrl-C, and KILL, TERM, INT, HUP or QUIT sent to a whole job by a client, now also take the retries off the job's record, while the signal is on its way. The first coordinator looks
at its own table just before it starts a successor. So once the change is stored, reading the record again shows any successor, which then gets the same signal. A foreground `vp run` reads the record
before it runs the job again.

The cases are `ctrl-c-stops-a-detached-job-from-running-again`, `kill-stops-a-detached-job-from-running-again`, `kill-stops-a-foreground-job-from-running-again` and `kill-reaches-a-job-that-was-run-again`.
`Rerun.AKillEndsTheJobForGoodWheneverItComes` in `tests/client` aims kills at the moment of the rerun.

`vp kill --job` now asks the ledger too, and for a job with retries it returns only once the store has the change. The signal itself waits for neither, and Ctrl-C of a job without retries costs nothing more.
If the ledger cannot be read for 1 s, `vp kill` returns and its node goes on trying, so a successor may run for a moment. A job that traps one of those signals and lives on has lost its retries.

A `vp kill` of the job's first session or first group still returned 0 and was followed by a rerun. It now counts as a kill of the job, and a successor gets the signal as a whole.
The case is `kill-of-its-session-stops-a-job-from-running-again`. So such a signal to any group or session asks the ledger too, which can delay the return, and not the signal, by 1 s.
