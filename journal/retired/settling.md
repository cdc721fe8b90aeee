# Tests that changed with the answers that need no settled view

| Test | What became of it | Why |
|---|---|---|
| `tests/e2e/test_open_schedules.py` | Replaced by the scenario `late-subreaper` and the plant `adopted-by-two` | It expected [core-609](../bugs/core-609.md) under one seed, and a change of messages gives a seed another schedule |
| The plants `absent-too-soon`, `loss-hides-zombie`, `one-flush`, `hang-up-dies-with-node`, `founder-timeless`, `listed-twice`, `lost-parent-listed` | The same bug, in the new text | Their lines were rewritten or moved |
