# promises-5300: on a busy farm, a write could succeed after `wait` had returned the pipe's last reader

Found by an independent test, with the promise check. It broke P113 with no fault, once in 844 under seed 530013 and once in 3,168 under seed 530015. It is another form of [promises-12](promises-12.md).

**Cause.** The reader had executed `vsh`, and so had become a managed shell. Its real process is killed then, and has its descriptors until it has had a processor to die on. `wait` waited for that for only a second, lest it be stuck.
Programs run 10 nicer than their neighbours, so on a busy machine a second can pass. With the reader in the idle class beside 150 busy processes, the late write came in every run. With 90 it came in one of two, and with 24 never.
The first case did not fail in nine runs of the old build on a crowded host, so that these were its causes is an inference.

**Fix.** The second counts only while the kernel keeps that process asleep. One that only lacks a processor is waited for.
By reading, the agent's own close of the read end could also queue behind another pipe's sweep, and come one turn of its loop after `wait` had returned. `wait` now joins the same queue. No test shows that.

**Wrong guesses.** A close that waits for the writer's own sweep was not it: 400 rounds showed no late write. Nor does a new program inherit the agent's descriptors. Busy loops outside the job starved nothing, since the kernel shares a core by sessions.

**Cost.** A `wait` can take as long as a killed process of its job takes to get a processor.

**Tests.** `write-fails-once-a-starved-reader-is-collected` and `write-fails-once-a-far-program-that-read-is-collected`.

## It came back

At cf83a5f4 the second case failed in 5 of 96 runs, 48 at a time, and once in CI.

**Found by** logging, in the writer's agent, each leaver, each answer of `wait` and each order to close a pipe. In both failures that were caught, the leaver had ended half a second or more before `wait` returned,
and the daemon's order to close the read end came 7 and 22 ms *after* the status. So the close was late in a daemon, and not in the agent or the kernel.
[streams-8900](streams-8900.md) does that: the case prints nothing, but the counts of what its 40 readers have read join the job's backlog, and a close waits behind that.

**Wrong guesses.** The thread that closes pipes for the agent is waited for, however little processor it gets. The patience with a leaver never ran out.

**What is left.** On three overloaded cores the case failed in 2 of about 105 runs before that fix, and in 4 of about 290 after it, the last two while the machine's load passed 400. Logs of three of those four show two further forms.

- *A far reader's end is given back late,* once. Its daemon let the end go 14 ms after the exit, with nothing put off. So the agent had not found the proxy closed when it told of the exit. Why is not shown.
- *The daemon's own end is closed in time, and writes succeed for 0.3 to 0.9 s more,* twice, on several pipes at once. That fits leavers that the kernel had kept asleep for over a second while it compacted memory, so that `wait` gave them up. Those runs did not log leavers.
  A leaver could close its pipes before it is killed, and then nothing need wait for it. That has not been tried.

Both are open, and have no test that shows them for certain.
