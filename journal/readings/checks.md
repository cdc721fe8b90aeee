# A second reading of the changes to the fault checks

Each replacement of [checks-10](../bugs/checks-10.md) was compared with what it replaced, by somebody who wrote neither. The question was whether any record that failed before can pass now.

| Replacement | Finding |
|---|---|
| 1. The lack of a majority (`lacked_majority`) | Stricter: both must be out at one moment and seated then, and a pause under 0.7 s does not count. It is wider in one corner. If `vp nodes` went unanswered for a while, a new term counts from the last answer, and not from a second before the next. The record cannot tell when in between it began, so that is fair |
| 2. Which faults may kill (`could_die`, `took`, `Job.places`) | Stricter. Each only adds a condition to the old excuse |
| 3. Which faults may fail a call | **It was looser in one case, and has been tightened.** `could_be_away` excused a node for ever after its fault, unless a canary had returned to it, where the old check allowed 12 s after the last fault anywhere. It now needs the old condition too, and `test_excuses.py` shows that. Otherwise stricter |
| 4. A broken pipeline | Stricter. Any status but 75 used to pass |
| 5. A check with no case fails | Stricter. Counting surviving canaries and attacks as cases removes no complaint, though it makes "no case" easy to avoid for those two |
| 6. `no_daemon_aborts` | Stricter. The old patterns are all still there |
| 7. The workload | As strict. There are more clients, and as many faults for as long. One of the counted faults is now always a plain crash, so each run draws one fewer of the other kinds. A restart that gives up is recorded as a hang, and fails |
| 8. `false_clock.c` for libfaketime | As strict, with the same jumps. It no longer stops a daemon's timers, which no real jump does. `test_instruments.py` shows that the clock moves |
| 9. The plain run in `test_agent.py` has its own session | As strict. The same line is demanded of it, and the job is still compared with it |
| 10. The simulator's word for a core dump | A correction. It had fallen through to "killed for memory", and no scenario expects either word for one |

The first still waives the 10 s whenever a pause of 0.7 s meets a crashed coordinator. That hid [membership-80](../bugs/membership-80.md), which `tests/membership` now checks.
