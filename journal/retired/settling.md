# Tests that changed with the answers that need no settled view

| Test | What became of it | Why |
|---|---|---|
| `tests/e2e/test_open_schedules.py` | Replaced by the scenario `late-subreaper` and the plant `adopted-by-two` | It expected [core-609](../bugs/core-609.md) under one seed, and a change of messages gives a seed another schedule |
| The plants `absent-too-soon`, `loss-hides-zombie`, `one-flush`, `hang-up-dies-with-node`, `founder-timeless`, `listed-twice`, `lost-parent-listed` | The same bug, in the new text | Their lines were rewritten or moved |

## With the census

| Check | Was | Is | Why |
|---|---|---|---|
| Progress under `--churn` | Five verdicts, unless any process that had ever been in the scope was born on a node that might fail. Then twenty | Five verdicts from the call, or from the last real change among the work's trackers | That is the contract. It is stricter wherever trackers stay, or stop changing. It is **looser** for SIGCONT, which waits for parents and groups, so that their trackers count too: the old check failed on that in 4 of 20,000. It has no limit of twenty, since the contract has none: after twenty the call must be answered once the failures stop |
| A listed zombie's group | Any that it has been in, if its parent had regrouped it and a subreaper has adopted it after a failure | Also while it is listed under that subreaper and not yet adopted | A census shows the same row sooner. **Loosened** |
| A listed zombie's group and session | Any that it has been in, if it was reported lost in the middle of a change | Also just before that report | The same. **Loosened** |
| `make plants` | Every scenario, and then 10,000 schedules of each workload even after a catch | Short searches first, and it stops at the first catch | It no longer says whether both a scenario and a schedule catch a plant |
