# streams-971: a write succeeds after `wait` has given the pipe's last reader

The writer had the kernel's own pipe, and the kernel still knew of a reader. There were two causes.

- The agent keeps a read end for readers elsewhere. The daemon ordered it closed before it answered the `wait`, but an agent that waits for an answer takes it ahead of other messages.
- A reader that executes `vsh` becomes a managed shell, and its real process is killed. On a busy machine the shell could end before that process had died.

**Found by** the promise check, once, under seed 1410101. A parent that asks two questions in turn with `WNOHANG` showed it in 26 rounds of 500.

**Fix.** Before `wait` returns, the agent obeys the earlier orders. It also waits for such processes to die, if they had pipes, for at most a second each.
The test is `test_no_write_succeeds_after_a_busy_wait_has_given_the_last_reader`.

**Rejected by reasoning: to report the exit only once the agent has closed its end.** A stalled agent would then hold up exits on other nodes.
