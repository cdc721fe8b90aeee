# An attack with the source and an ordinary account

It was made by somebody who wrote none of the code, on test clusters of one to two machines, and took under an hour. It began with the newest code.

## What it found

| Bug | What a user could do |
|---|---|
| security-80, security-81 | From a frame of root's job that had given up root, write to root's files through a log |
| security-82 | Stop others' jobs by reading a TMPDIR's name in its marker |
| security-83 | Read another user's private file in `/tmp`, on the machine where a frame wrote it |

All are mended. security-81 was also staged once by a bind mount in a user namespace, which needs no race. The same fix stops that. security-84 adds a guard against exceptions.
The fixes have not been attacked by anybody else.

## What was run, and held

- **Taking over an agent.** Its own user cannot trace the agent, the keeper, the spawner or the watcher, read their memory, or take their descriptors. A managed shell cannot open its agent's `mem`, `environ`, descriptors or `oom_score_adj` for writing.
  The user can trace the helper, which has only that user's rights, and take its socket to the agent. Nothing was forged on that socket.
- **Forged messages of an agent.** `Liar.HarmsNoOtherJobWhateverItSays` lacked eleven kinds of message, among them `SeekKeeper`, `TerminalSignal` and `VisitHome`. It now sends those too.
- **Floods,** each for 3 to 9 s from two programs of 30 threads: appends and locks on ever new logs, looks for ever new local names of 4 KB, and folders made, listed and removed.
  Also writes of 100 MiB to a far file, and 2,000 shells that look for long local names. No daemon passed 120 MiB, and another user's job took at most 0.4 s. A slow leak would not have shown.
- **Subreapers.** Two chains of nine, above shells that made orphans without end. After 36 s there were 81,000 processes, the daemons had at most 139 MiB, and another user's job took 60 ms. The user's limit was not reached.

## What was only read

- `KillTargets` keeps at most 65,536 entries for each user, about 3 MiB, and no user's push out another's. `OrphanArchive` writes at most four times a second, and only IDs of jobs.
- The rest of a long write is set aside in the job's own agent, and a client refuses it. `SeekKeeper` is limited for each agent. Claims on locks and answers from home are charged.
- Deposits are not charged themselves, but there are at most eight for a process, which is.
- Removing a file at home, and answering `stat` as home would, are refused to a process that has changed its user.
- Root squashing and the access list, which `tests/e2e/test_access.py` covers.

Not reached: the fence, rekeying, cgroups, the package under systemd, stalled mounts, and a flood of named kills.

## What had been admitted

| Row | Finding |
|---|---|
| K33, scripts charged to nobody | Mended as security-20 |
| K34, a busy node answers nobody | Mended as limits-10 and limits-12 |
| K35, K38, K39 | See membership-70, which mends the confined root and argues the rest. They were not staged again |
| K36, an invariant ends the node | No user's way to one was found. `not_for_programs` guards calls that the agent's code never makes, and would end only that job's agent. See security-84 |
| K37, scripts run in the daemon | No memory error is known, and none was looked for here. SECURITY.md states the risk |
