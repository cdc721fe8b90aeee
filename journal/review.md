# A reading of the tree, and a newcomer's first hour

The C++ of `src/` and most of `sim/` was read by someone who had written none of it, for oversized files, dependencies that point the
wrong way, repeated logic, dead code and hand-written things that a library does. Tests, benchmarks and documents were only
searched: for repeated runs of lines, dead links and names that no longer exist. Times are from a 32-core machine at a load of 50 to 400.

## What `make test` did not test

It built and ran ctest, and so passed while:

- two of the four fuzzers were never compiled, since only a special build had them. The other two ran under a hand-written mutator,
  with no sanitizer;
- the tests of the web page, the metrics, the package and `pip install` skipped themselves for want of a tool;
- nothing checked formatting, lint or the direction of dependencies;
- the simulator took every core while real clusters were being held to the promised 10 s.

Now it lints, runs all four fuzzers under libFuzzer, ASan and UBSan, and installs every tool. A test that starts a cluster books four
cores, and the simulator's random run has the machine to itself. No test's limit was changed.

**How much lint.** Every check walks Boost and Abseil again for every file, so the cost goes by the number of checks.

| Checks | CPU for one file | For `src/` |
|---|---|---|
| Most of `bugprone-*` and `performance-*`, and some others | 10 to 17 s (four files) | Not run: about 50 minutes at that rate |
| **Some thirty, named one by one** | 5 s on average | 21 minutes |

The second found nothing but one false alarm, whose check was dropped. Its worth is in what it keeps out from now on.

**Layers.** No include pointed the wrong way. `tools/check-layers` now reads the picture in [architecture.md](../docs/architecture.md)
itself, so that the picture cannot drift from the code.

## What was mended

No file was oversized: the longest had 311 lines. A search for repeated runs of lines gave 38 pairs, of which one was logic.
The rest of these were too short for it to see, and were found by reading.

| Repeated | Copies | Now |
|---|---|---|
| Chaining a kernel hook | 3 | `add_listener` |
| Counting down to a callback | 4 | `after_all` |
| Parsing a whole string as a number | 10 | `parse_number` |
| A node's incarnation, whether it drains, whether it takes work | 13 | `Roster` |
| Adding up resource usage; encoding a wait status; whether a signal is ignored | 3, 2, 3 | `vproc/signal.h` |
| Handing the store's answers to a turn, copied into a test | 2 | The test uses `TurnStore` |

Dead code had been written against an interface's guess at its users: a hook before each flush, a count of runnable processes, and
close-on-exec flags in the descriptor table, which every image carried and only their own test set.

## What was left, and why

- `Timers` has its own heap, and the shell its own string and variable table. They are on the path of every process, and a library's
  version was not measured against them.
- `net::Fd` and `native::RealFd` both own a descriptor. The only folder below both does no I/O.
- Some names mean two things in different namespaces: `Session`, `Claims`, `Channel`, `Resident`, `Scope`.

## In a fresh Debian 12 tree

A minimal tree had only `make`, `git` and a clean clone. `make demo` worked at the first try, in 5 min 43 s with 8 jobs. `make test` lacked no
package and skipped no test. It found two faults, one of them in the system:

- The shell's fuzzers did not link. The removal of the hand-written mutator had taken their entry point's declaration with it.
- A move of povray was refused: "it holds /proc/sys/vm/overcommit_memory". glibc opens that file for an instant when it trims a
  thread's heap, so any threaded program could be refused at random. Such a file is now opened again at the destination.

Pinned to two cores, ctest took 11.5 minutes, and one test of 85 failed: a move to a node that had just restarted was told that the node
was not answering. The likely cause is that suspicion of a dead node lasts until the next heartbeat. A move now waits for a suspect node.
