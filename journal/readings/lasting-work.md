# Changed tests and arguments that came with lasting work

Read by someone who wrote none of them. The verdicts are model-labelled, and come from reading.

| Argument | Verdict |
|---|---|
| [limits-5](../bugs/limits-5.md): a hand-written `system` cannot be told apart | Accepted. The two programs are the same until after the Ctrl-C must be answered |
| [shell-6](../bugs/shell-6.md): `$$` of a standalone shell cannot be a PID of the machine's | **Not accepted** for `$$`. It shows that a fix is costly. A check for a stale lock is still told that a living script has gone |
| [programs-17](../bugs/programs-17.md): as after a power cut | Accepted as a stated limit, which is no fix |
| [room-72](../bugs/room-72.md), [core-61](../bugs/core-61.md) | Accepted: the doubt is now said in a field. One gap of room-72 is named in its entry, and has not been staged |

| Changed test | Verdict |
|---|---|
| The two cases of streams-411 | They accept a refusal only with its reason, and one demands that no input was taken. `POLLHUP` is still required |
| [Progress under churn, and a listed zombie's group](../retired/settling.md#with-the-census) | The first is now the contract's sentence. The second allows the same row sooner |
| `timer-whose-interrupt-is-late-expires-after-a-move` | Closer to what a kernel does, with the same demand |
| The two cases of robust mutexes, `need-without-a-cgroup-...`, `Progress.CountsThatDiffer...` | Weaker on purpose. Each still fails on a silent wrong answer |
| Two tests in `e2e_vsh` | They relied on the bug. Their replacements ask what `sh` does |
| `program-of-a-stopped-node-writes-nothing-after-its-death` | Its writer ignores SIGTERM so as to reach the same question |
