# chance-4600: a standalone `vsh` ran thousands of commands after SIGKILL or SIGSTOP

**Found by** two chance failures: `test_killing_it_ends_the_script` in `e2e_vsh`, and `lone-shell-goes-on-after-sigcont-and-ends-at-sigkill`.

`while :; do echo >>log; done` wrote 11,405 more lines after its caller had killed and collected it.

**Cause.** The process that runs the script looked at the one that the caller knows only before each turn ([shell-6](shell-6.md)). A turn is 256 slices, however long those take.
We first took this for a rare race that needed a lost processor. It happened nearly every time.

**Fix.** The first shell also asks before each command, redirection and fork (`ShellOptions::is_signal_coming`), and does nothing more until the signal has acted.
The end is seen by `getppid`, which changes before the caller's `wait` can return. A stop is read from `/proc`, so that look is made once a millisecond.

**Test.** `lone-shell-begins-no-command-after-sigkill`.

**Cost.** A system call for each command of a standalone shell's first process. Three million rounds of `while [ ... ]` on a busy machine took 4.6 s, against 2.8 s before and dash's 6.9 s. Shells on a cluster make no such call.
A robust mutex in shared memory would show the end without one. It was not built.

**What remains.** The one command that is under way may finish after the caller's `wait`. After SIGSTOP, commands begin for up to a millisecond.
