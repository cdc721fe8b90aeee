# terminal-90: A Ctrl-Z just after `fg` was lost on a busy machine

`EarlyCtrlZUnderBash.test_it_is_not_lost_after_fg` failed once in CI. Beside a load of three runnable processes to a core it failed four
times of five, and a trace of the client showed why.

**Found by** a test that failed in CI.

The fix of terminal-6 drops a kept key once the shell has been busy for 500 ms. That time ran from the moment when the shell last found
nothing to read. If the user typed faster than the shell echoed, it took in the notice of the stop, the prompt and all the editing, and
the key was dropped 5 ms after it was pressed.

The time now begins when the shell last reads the terminal. And a key that is pressed within it is kept for an `fg` of that line however
long the shell takes, so that no stall loses it. A real shell's second step of the handover names the group that it has continued, which
tells `fg` from a new command.

`ctrl-z-is-kept-for-a-slow-fg` shows it, and the first test is unchanged. The case presses its early key only on a line that it has seen
begin within 300 ms, and calls off any other.

It costs this: a Ctrl-Z in the first 500 ms of a line such as `wait; fg` stops the command that the `fg` continues, where Linux would
have given the key to the shell. As before, a shell that takes over 500 ms to start a new command misses a key that came with the line;
on Linux it misses such a key too.
