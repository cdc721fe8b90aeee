# night-5102: a trap's `exit` never ends a script while another trapped signal keeps coming

Found by an independent test of the mend of [core-4004](core-4004.md). **Open.**

If a trapped signal comes faster than its trap runs, `trap 'exit 7' HUP` does not end the script. It does in dash, bash and release 0.3.0, and did before that mend.

**Cause.** `exit_builtin` gives way to every waiting trap, even of a signal that came after `exit` was reached. Signals do not merge, so the queue never empties.

**Fix.** A trap remembers which others have run inside it, and its `exit` gives way only to the rest. A repeat that is still queued then is lost, as Linux would have merged it.

**Test.** `trap-that-exits-ends-its-script-though-another-signal-keeps-coming`.
