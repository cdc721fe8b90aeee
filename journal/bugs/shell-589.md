# shell-589: the rest of a paste into `vp shell` outlasted a flush of the terminal

A pasted command was taken for a password, though `getpass` had discarded what was typed ahead. And after Ctrl-Z the next pasted line ran at once.

**Found by** an independent attack on the fix of [shell-583](shell-583.md). It is older than that fix.

**Cause.** The line editor keeps the lines that it has read ahead, and only Ctrl-C discarded those.

**Fix.** A flush of the input, Ctrl-Z and Ctrl-\\ discard them too.

Test: `question-is-not-answered-by-the-rest-of-a-paste`. It costs nothing.

An independent attack found that Ctrl-Z then discarded the paste under `stty noflsh` too. That is mended: `paste-outlasts-ctrl-z-under-noflsh`.
That mend at first asked any stdin for its modes at every signal, so Ctrl-C hung if stdin was a file on a stalled server. `ctrl-c-works-while-the-clients-input-file-stalls` caught it, and now only a terminal is asked.

**Open at 5541b557.** Ctrl-C discards it under `noflsh`, as it did before this fix. No fix was built. The case is `paste-outlasts-ctrl-c-under-noflsh`.

**Mended.** All three keys now ask the same question of the terminal.
