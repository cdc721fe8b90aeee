# clients-2903: a marked bash script's +o posix turned that mode on

Found by an independent test of the mend of [clients-2501](clients-2501.md), which had caused it.

**Cause.** The option's sign was ignored.

**Fix.** A mode that follows `+o` is left alone.

**Cost.** None.

**Test.** `marked-bash-script-keeps-posix-mode-off`.
