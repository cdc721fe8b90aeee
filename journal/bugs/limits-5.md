# limits-5: Ctrl-C sent the wrong signal to real programs

Ctrl-C sends SIGTERM to what ignores SIGINT only for `&`. The guess was wrong in three ways, and now lives in `calls/background.cc`.

**Found by** an independent review of version 0.2.0 (f0d7619), which staged what was already on record as a limit.

**A program that ignores SIGINT itself** now keeps its grace. Two habits make the same call and mean nothing by it, and are told by what follows: `system` (SIGINT, SIGQUIT, then a spawn), and `if (signal(s, SIG_IGN) != SIG_IGN) signal(s, handler)`.

**A bash script started with `&`** lost its SIGTERM, since bash sets the action as it starts. Such a bash makes no call for `trap '' INT` and keeps no note of it. At first the script's text was searched for the trap, which missed a sourced file or an `eval`, and found one that was never run.
Now the agent puts a breakpoint on `ignore_signal`, which bash exports and calls only for that trap. A `( ... ) &` subshell gets one too, so a trap on `EXIT` no longer misleads us. A bash without that function keeps its grace.

**dash** makes no call for the trap either, [as we had found](../native-signals.md#why-a-real-shell-ignores-sigint), but it does note it. The agent reads its table of traps at its exec, and when it is sent Ctrl-C's SIGINT; if there is no such trap, that becomes SIGTERM.
The binary is stripped, so the table is found by its size among the addresses that the code takes. If it is not found, a program gets SIGTERM and a subshell its grace. Only Debian 12's dash and bash were tried.

Tests: `ctrl-c-leaves-its-grace-to-a-program-that-ignores-it`, `ctrl-c-sends-sigterm-to-a-background-bash-script`, `ctrl-c-leaves-its-grace-to-a-dash-frame-that-ignores-it`, `ctrl-c-leaves-its-grace-to-a-bash-frame-that-ignores-it`, `ctrl-c-ends-a-background-program-that-only-borrows-sigint`. The last guards against errors of the new rules.
Later tests: `ctrl-c-leaves-its-grace-to-a-bash-frame-whose-library-ignores-it`, `ctrl-c-tells-a-real-shells-background-from-its-trap` and `moved-bash-keeps-its-grace-by-a-later-trap`.
Each program that a background dash executes costs a read of dash's code, 80 KB, and each `&` of bash's a private copy of one page. This is also K12.

**The breakpoint undid `trap '' TRAP`.** The kernel forces a breakpoint's SIGTRAP through, by resetting its action and unblocking it. A bash that ignores or blocks that signal now gets no breakpoint, or loses it, and so keeps its grace like one without the function: `background-bash-that-ignores-sigtrap-goes-on-ignoring-it`.

**A program that ignored SIGINT itself lost its grace at its next `system`,** which took back the program's own call along with its own. Only the latest call is now taken back, and never for `vfork`, which Python uses and `system` does not: `ctrl-c-leaves-its-grace-to-a-program-that-ignores-it-and-calls-system`.

**A program that ignored SIGINT and SIGQUIT itself, and then called `popen` or `posix_spawn`, looked like `system`.** The actions that `system` sets have no flags, and those of `signal` have, which now tells them apart: `ctrl-c-leaves-its-grace-to-a-program-that-ignores-it-and-calls-popen`.

**A bash that ignores or blocks SIGTRAP: mended, by removing the breakpoint.** Another signal would only have moved the gap, and to repair the action afterwards needs the mask from before, which nothing shows.
So no signal is raised. bash's one call of `ignore_signal` now goes through 16 bytes in the unused end of its code, which make a system call that the filter traps anyway, and jump on.
That also removed the table of prologues that the agent had to carry out. It costs a second private page for each `&`. Test: `ctrl-c-sends-sigterm-to-a-background-bash-that-ignores-sigtrap`.

**A program that ignores both signals by `sigaction` and then spawns: mended.** POSIX has `system` block SIGCHLD as well. That call is not trapped, and `posix_spawn` hides the mask, so the agent looks at the one call
that follows the two actions. It costs a background program three more stops for each `system`. Test: `ctrl-c-leaves-its-grace-to-a-program-that-ignores-it-as-system-does`.

**What cannot be told apart.** Take two background programs that ignore SIGINT and SIGQUIT, ask for the old actions, block SIGCHLD, spawn a child and wait for it. One will put the actions back when the wait returns:
it is `system`, perhaps written by hand, and its child is owed SIGTERM. The other will not, and is owed its grace. Which it will do may depend on the child's status. A Ctrl-C during the wait must be answered before then,
when the two have made the same calls and may have the same memory. So no rule can serve both, and to fail aloud would fail every `system`. Both count as `system`, which is how POSIX defines that function.
