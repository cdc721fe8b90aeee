# shell-583: the unfinished last line of a paste was joined to the next command, unseen

`echo 42<CR>rm -rf old` was pasted into `vp shell`. The second line was not shown, and Ctrl-U did not erase it. The user typed `ls *`, and `rm -rf oldls *` ran.

**Found by** an independent test of the clients.

**Cause.** The rest of a paste arrives while libedit has the terminal raw. Afterwards the kernel gives it all as one line, which the editor took for a whole line that had been echoed, and passed to the shell.

**Fix.** What was typed ahead is taken a line at a time. If the shell is the reader, a line that has no end, or has a key that erases in it, goes through libedit.

Test: `last-line-of-a-paste-is-shown-and-can-be-erased`. It costs nothing.
