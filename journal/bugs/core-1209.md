# core-1209: `kill A B` in `vsh` could reach B first

After `kill $script $frame`, the script saw its frame die, and went on to publish.

**Found by** an independent test of the core.

**Cause.** The builtin sent to all its operands at once. The promise of order covers only one target, but every shell on Linux takes its operands in turn.

**Fix.** A list of up to 64 is taken in turn, if the signal is one that can end a process. Other lists are still open: see [programs-2100](programs-2100.md).
We first did so for every signal. But a shell that dies inside `kill -STOP A B` is to leave both stopped and hung up (`DyingStopper`).

**Test.** `kill-signals-its-operands-in-order`.

**Cost.** A round trip for each operand. One on a silent node holds up those after it until the verdict, as in `bash` or a loop.
