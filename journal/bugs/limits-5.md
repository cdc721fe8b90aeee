# limits-5: Ctrl-C sent the wrong signal to real programs

Ctrl-C sends SIGTERM to what ignores SIGINT only for `&`. The guess was wrong in three ways, and now lives in `calls/background.cc`.

**A program that ignores SIGINT itself** now keeps its grace. Two habits make the same call and mean nothing by it, and are told by what follows: `system` (SIGINT, SIGQUIT, then a spawn), and `if (signal(s, SIG_IGN) != SIG_IGN) signal(s, handler)`.

**A bash script started with `&`** lost its SIGTERM, since bash sets the action as it starts. Its calls are now overlooked. Such a bash makes no call for `trap '' INT` and keeps no note of it, so the script's text is searched for that trap, and one that has it anywhere keeps its grace.

**dash** makes no call for the trap either, [as we had found](../native-signals.md#why-a-real-shell-ignores-sigint), but it does note it. At dash's exec the agent now reads its table of traps. The binary is stripped, so the table is found by its size among the addresses that the code takes. If it is not found, the program gets SIGTERM as before. Only Debian 12's dash was tried.

Tests: `ctrl-c-leaves-its-grace-to-a-program-that-ignores-it`, `ctrl-c-sends-sigterm-to-a-background-bash-script`, `ctrl-c-leaves-its-grace-to-a-dash-frame-that-ignores-it`, `ctrl-c-leaves-its-grace-to-a-bash-frame-that-ignores-it`, `ctrl-c-ends-a-background-program-that-only-borrows-sigint`. The last guards against errors of the new rules.
Each `&` command of dash's costs a read of dash's code, 80 KB, and each background bash a read of its script.

**Still open.** A background bash script gets SIGTERM if its trap is hidden in a sourced file or an `eval`. dash's own subshells still wait out the grace. `ctrl-c-leaves-its-grace-to-a-bash-frame-whose-library-ignores-it` shows it.

A user sees: At Ctrl-C, a background bash script whose `trap '' INT` is in a sourced file or an `eval` gets SIGTERM and not its grace.
