# Untying the core

## The problem

An outside review counted the calls inside `src/vproc`. Every part was given a `Core&`, through which it could call any other. 23 of the 26 parts formed one
cycle, and 24 pairs called each other. To know when a node answers a wave, one had to read five more parts, each of which had to remember to call `on_landing`. A process's state was an enum,
an optional and several flags, written in ten files. There were 3 assertions in 6,500 lines, and none in the stand-in of a real program.

## What we chose

**Most of the cycle came from classes that were both a table and a protocol.** The courier needed `Children` only to look a child up, and `Children` needed the courier to send. So
the tables moved down (`ChildTables`, `ParentLinks`, `GroupRoles`, the run queue), and the entry points moved up (`Forks`, `Kills`, `Slices`, `Dispatcher`, `SystemCalls`). That left 15 calls that truly go
upward, and they became events. There are now 44 parts in nine layers and no cycle; [the architecture](../docs/internals/architecture.md#the-core) has the tables.

| Question | Choice | The other way, which was reasoned about and not built |
|---|---|---|
| How does a part get the others? | As arguments of its constructor | A struct for each layer is shorter, but is `Core&` again within that layer. The price is that the largest constructors take 16 to 18 arguments, which shows honestly which parts do the most |
| When does an event's listener run? | Inside the call that raises it | A queue would rule out re-entry, but would change the order of steps, and so the protocols. As it is, control can still go round in a circle at run time, though only through the 15 events, a slice or a host's call |
| In which order do parts hear of a view? | One list, in `core.cc` | Each constructor used to register itself, so putting the parts in layers would have changed the order silently |
| How does an entry of `InFlight` end? | By an explicit call. The simulator's census catches a forgotten one | A destructor cannot be forgotten, but would wake waves while the node is being destroyed |
| Is a process's state a variant? | One small class with a table of allowed changes | Only the cause of death is data of a stage. The data of a move belongs to `Moves` |

## How we knew that nothing changed

The simulator replays a seed exactly, so a restructuring can be held to more than "the tests pass". For 1,000 seeds, half of each workload, the trace of every message, call, signal and fault, with its time,
was **identical** before and after the layers, `InFlight` and `ProcessState` went in (messages' sizes were left out of the comparison).

Giving each purpose of a wave its own struct then changed 324 of those traces, since it changes the size of the wave's messages. We first blamed the simulated network, whose timing depends on a packet's size, but 317 still
differed without that. The larger cause is that a third of the schedules cut batches into pieces of 48 bytes. With both effects taken out of the simulator, on both sides, all 1,000 traces are identical again.

The main job (1,000 nodes on one 32-core machine, 800,000 processes) was run four times on each side, alternately, with 20 trials a run. "After" has the layers and the assertions, and no other change.

| Median of each run, in ms | Before | After |
|---|---|---|
| Ctrl-C | 33.9, 26.1, 26.5, 25.2 | 30.0, 26.8, 25.9, 27.7 |
| Launch | 106.4, 96.3, 94.0, 92.7 | 105.3, 96.4, 94.1, 98.5 |
| Processor time of the whole run, in s | 413, 383, 390, 381 | 393, 389, 383, 405 |

The medians after are 1 to 4% higher, and well inside the range before. The slow runs on both sides are those in which the machine waited longest for its host's processors.

## Assertions

A broken invariant aborts the daemon. That is the one failure that the rest of the cluster is already built and tested to survive, and carrying on could give a wrong answer. So an assertion that a user
can trip is a way to kill a node, and two that looked natural were left out:

- "A process that the tracker calls absent is not here." A client can name an ID that has yet to be given out, and it can be born before the answer arrives.
- "A node that hears its own verdict has no lease left." A suspended machine's clock may have stood still. Such a node already ends its incarnation safely.

Checks on the receiving side of a message rest on the sender's word, and the packet fuzzer breaks that on purpose. They are `PROTOCOL_INVARIANT`s, which that fuzzer alone switches off. One of them replaces a line that silently dropped
a process from a commit that made no sense.

Two of the new assertions were wrong at first, which 30,000 schedules did not show and a second reading did. A parent that has finished keeps its table while what it leaves is being carried away, and its children may stop reporting to it
meanwhile. The same reading found that a process could begin a move while a subreaper was adopting it, and that the subreaper would ignore its report. Such a move now waits. No test stages either race.

All 77 plants are still caught. **Nine are now caught first by an assertion**, and the other 68 by the model's checkers, as before.

| Plants | Where the assertion stops them |
|---|---|
| `move-unannounced`, `move-unconfirmed`, `landed-early`, `absent-too-soon`, `allocates-too-soon`, `exit-outruns-orphans`, `earlier-wave-stays` | At the cause: in the very step that the bug lets happen |
| `signal-by-number` | At the other side of the hand-off, as the request arrives |
| `stale-report-wins` | Later, when the child next moves and its parent's table is found wrong |

That is fewer than we expected. Most plants leave something out (a wake-up, a wait, a mark), and break a promise that no single node can see to be broken. For those the simulator's model is still the only judge.

## What confused a newcomer

A reader who had not seen the code was given the README, `CONTRIBUTING.md`, the architecture and the glossary, and two tasks. The first was to follow a Ctrl-C from the key to the prompt. Every function that the reader looked up
from its diagram was there. The second was to add a call that gives the session of a whole group. It took 21 lines in seven files, and compiled and passed its unit test at the first try.
It was then thrown away, and was never raced against moves or failures. The layers gave no trouble: `Calls` needed `WaveSender`, which is below it. The documents gave some, and have been mended.

| What was confusing | What we changed |
|---|---|
| The architecture said that `RemoteVproc` "gives an error" for a call that real programs do not use. It aborts the agent | It says so |
| The Ctrl-C began with a diagram that used five of our own words, and did not mention a second Ctrl-C or the length of the grace | A plain account comes first |
| The message `Wave` is the struct `Learn`, while the struct `Wave` is something else. `AskNodeSet` is `AskNodes` | The reader is told to search for the name in quotes. The structs keep their names |
| `SignalLanes` was in the diagram, and nowhere in the text | It has a sentence |
| "Test it" described only scenarios, which need changes in three folders of `sim/`. Nothing said how to write a unit test, or what target builds it | It names a test to copy, and the target |
| Nothing said whether a group's bare number may be given to a wave, that a call's result travels, or which of two versions is "the protocol's" | "Adding a call" says all three |
| The glossary lacked *relay*, *client*, *shot*, *drain*, *managed process* and *real program*, and defined *claim* by *stake*, which it did not define | They are there |

One awkwardness remains in the code. A call that only the shell will use must still be given a body in `RemoteVproc`, since shells and real programs share one interface.
