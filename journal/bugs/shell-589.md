# shell-589: the rest of a paste into `vp shell` outlasts a flush of the terminal

A pasted command was taken for a password, though `getpass` had discarded what was typed ahead. And after Ctrl-Z the next pasted line ran at once.

**Found by** an independent attack on the fix of [shell-583](shell-583.md). It is older than that fix.

**Cause.** The line editor keeps the lines that it has read ahead, and only Ctrl-C discards those.

**Still open.** A fix that also discards them at a flush of the input, Ctrl-Z and Ctrl-\\ was built, and passed the case. It came too late for an independent attack, and was left out.

The case is `question-is-not-answered-by-the-rest-of-a-paste`.

A user sees: If several lines are pasted into `vp shell`, the later ones outlast Ctrl-Z or a program's flush of the terminal, so one can be run, or be taken for a password.
