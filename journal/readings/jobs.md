# A second reading of the fixes to the ledger, the client's connection and subreapers

## Tests that the fixes changed

- **Four tests of expiry in `tests/ledger` set `least_age` to 0.** Their assertions are the same. They ask which record goes when there are too many, which now applies only
  to old records, and a new test covers the young ones. They are as strict.
- **Two tests in `tests/streams/behind_test.cc` also slow node 7.** They need output to be held, and had that from core-15's bug. Their assertions are the same. They are as strict.
- **`closing-the-old-terminal-spares-an-attached-job` polls in `sh`,** and **`job-gets-no-ticket-by-racing-its-own-exit` greets with the new version.** Only their set-up changed.
- **`tests/client/lost_client_test.cc` and `tests/node/subreaper_test.cc`** gained assertions and lost none.
- **`bash-script-keeps-waiting-through-ctrl-z`** was suspected of leaving its loop early. It turns job control off first, and a copy that counted made all its 150 stops.
- **`tests/faults/known_answers.py`** excused a start that met the stopping of a drained node. The excuse is gone, which is stricter.

## What broke

- A living client's job was still hung up if its connection broke while the coordinators stalled or changed ([faults-4](../bugs/faults-4.md)).
- A `--retry` job was run again after a SIGKILL to its first session or group ([core-4](../bugs/core-4.md)).
- A client whose job had been taken over still relayed SIGQUIT and SIGTSTP while it had output to write ([core-9](../bugs/core-9.md)).
- A request ID that a target had forgotten was delivered again ([limits-4](../bugs/limits-4.md)), and `tcsetpgrp` took any number ([security-5](../bugs/security-5.md)).
- The remainders of core-14, core-61, core-62, faults-4, limits-4, limits-14 and security-5 had no case. Each has one now, which fails.

## What held

- `vp kill --job` on a `--retry` job whose first process was on a silent coordinator, for each of the three; and Ctrl-C when the client's own node was the silent one.
- 240 short jobs, and 80 at once, from clients that keep a second connection: every status was right.
- Below a subreaper, with children placed at random: 100 children reaped with `WNOHANG` in a handler while a timer ran, and then vsh's `wait` and `wait -n`, orphans, and bash.

# A second reading of the fixes to stopped clients, attaching and room

## Tests that the fixes changed

- **`tests/room/test_day.py`** came to judge the whole day, which alone would excuse any want in its last part. The verdict of [room-55](../bugs/room-55.md) holds only for a user who has a lead to pay for.
  So the test now judges the last part too, for every other user, with the same bound and seeds.
- **`stopped-client-keeps-its-job-when-its-second-node-dies-too`** looks for the second connection in the client's child too, and now fails if there is none. It is stricter.

## What broke

- A client that came back to a job that had been hung up gave 0 without its output ([terminal-80](../bugs/terminal-80.md)), and so did one whose job's agent stalled ([room-83](../bugs/room-83.md)). Both are older than [promises-6](../bugs/promises-6.md),
  whose notice was given in neither.
- `need` from a real program, and default needs: [room-80](../bugs/room-80.md), [room-81](../bugs/room-81.md) and [room-82](../bugs/room-82.md).
- The figures of a farm's day in `docs/room.md` were out of date before [room-74](../bugs/room-74.md), which changed them little.

## What held

- On a machine with no node, `vp-standby` was not left behind and held none of the client's descriptors: in `$(...)`, in a pipeline, with closed standard streams, with SIGCHLD ignored, below a subreaper,
  under `timeout` with SIGINT, SIGTERM, SIGHUP and SIGKILL, and with 60 clients at once.
- It is not stopped by SIGTSTP for the client's group, nor caught by 30 pairs of SIGSTOP and SIGCONT at each of 40 starts. To kill it harms no running client.
- A client that was killed, alone or with its group, had its job hung up after 1.1 s.
