# A shell that can stop anywhere: start the instruction over

**The problem.** A managed process must be able to move in the middle of `wait`, `read`, a glob, a trap or a blocked write. dash and bash keep all
of that on the C stack. And since shells run inside the daemon, one slow or greedy instruction hurts every user of the node.

**Options.** Only the last was built; the others were rejected on paper.

1. Coroutines. The code reads like dash's, but a coroutine's frame cannot be saved.
2. Walk the tree with an explicit stack. Commands are easy. Words are not: `${a:-$(x)$((i += 1))}` must pause in the middle with half its side effects
   done, so every kind of expansion needs a resumable frame of its own.
3. Compile to instructions, words included. Pausing in a word is then just a position, and the half-built word is a string in the state.

**One rule covers the rest: an instruction that has not finished is run again from its start.** Three devices make that safe.

- *Output is queued.* A builtin returns its text, and the interpreter writes the queue before the next instruction. No builtin knows of blocked writes.
- *Answers are remembered.* `cd` may ask the file system a dozen questions. Instead of a state machine for each such builtin, `ask` throws when an answer
  is not in yet, and on the next try the earlier ones come from a list in the state. `cd`, `test`, `.`, `type` and the search of `PATH` are straight-line code.
- *Progress is counted* where replay would be quadratic: `kill` and `wait` keep an index into their operands, and a glob keeps a list of directories to visit.

Saving needs no list of fields: one template walks `State`, so a field cannot be forgotten. The first run of `shot.sh` gave the same hashes
with and without restoring every process at every step.

**Code travels as text.** Shipping instructions would need a verifier, since a peer's bytes must not crash a daemon. The source of one command, with the
aliases that it used, is small, and the compiler is the verifier. A node compiles each once, and finds it again by its hash. A position may still
be paired with stacks that do not fit it, so every pop checks, and only that process fails.

**Traps before forks.** No child may start while a trap is due, but by then the command's redirections are in place: the trap of `sleep 1 >/dev/null`
would lose its output. So a trap that interrupts a command swaps that command's descriptors and assignments out, and sets its words aside.
The same device lets a trap interrupt the opening of a FIFO.

**What it costs.** We expected explicit state to be slower than dash, and had allowed ourselves 1.5 times. `make bench-shell`, least of five runs, on a very busy shared machine:

| | dash | vsh | ratio |
|---|---|---|---|
| Arithmetic loop | 1.79 s | 0.49 s | 0.27 |
| Function calls with `local` | 1.10 s | 0.48 s | 0.44 |
| Trimming and splitting | 1.10 s | 0.56 s | 0.51 |
| `eval` of a new text each time | 0.41 s | 0.49 s | 1.18 |

Another run gave 0.27, 0.36, 0.59 and 1.38. dash parses arithmetic each time; we compile it once. `$(($i + 1))` is textual by the standard, so it is compiled with a hole, and
falls back to the text only when `$i` is not a numeral. `eval` is where compiling does not pay.

**Wrong guesses.**

- We first restored each process *after* its step. 21 scripts with pipes hung: a restored read has left nothing at the pipe's home, so nobody woke it.
  A real move is followed by a run, and now so is the test's.
- We thought that fuel for each instruction, and a limit on each string, bounded a slice. But strings are shared, so `eval "$x" "$x" ...` multiplies one
  inside a single instruction; a single command can be 64 MiB of `:;`; and a sleeping child can keep alive a copy that its parent has dropped, without ever
  running long enough to be measured. Each now has a limit, and a test in `limits_test.cc`. We found all three by reading, not by fuzzing.
- Running the traps still pending at `exit` looked like a kindness, until we thought of `trap 'kill 0; exit' TERM`.
