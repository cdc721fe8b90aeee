# The long runs after the fixes

These are the checks that `make test` leaves out. [The check of every promise](promise-runs.md) has a page of its own. Unless it says otherwise, each ran once, on one machine that was also doing other work.

| What | Build | Result |
|---|---|---|
| `make faults-rig`, seed 436410063 | ccae3505 | It passed, but `nothing_leaks` had nothing to look at |
| `make faults-work`, seed 157891641 | ccae3505 | It passed |
| `make faults-scripts`, seed 215325113 | ccae3505 | It passed, with 804 right answers |
| `make demo` | ccae3505 | It passed |
| The long `make software` | ccae3505 | All 43 tests passed |
| The sanitized unit tests | ccae3505 | All 14 programs passed |
| The sanitized tests of real clusters and real programs | ccae3505 | The sanitizers reported nothing. 55 files passed, and **`native_conduits` failed** |
| New schedules of the simulator | 731a9548 | 750,000 of the plain workload and 750,000 with job control passed. Those with subreapers were ended early, and those with a sick node not begun |
| `make plants` | 731a9548 | **It failed** before it tried any plant, on a schedule that shows [core-609](bugs/core-609.md) |
| 131 new or newly passing cases, five times each | 01c3a493 | All 655 runs passed |

In `native_conduits` one script ran out of time after 240 s. Its program writes until it is given a conduit. We suspect that it was too slow for that, under the sanitizers and a load of 80, but we have not shown it.

Not run after the fixes: `make faults-farm`, the cases that take many minutes, and every case's control.
