# operator-4203: `vp logs` prints the caller's private file if its group may write it

Found by an independent test of the operator's tools.

As in [operator-3006](operator-3006.md), but the file had mode 660 and the caller's own group.

**Cause.** `may_have_written` (src/cli/output_file.cc:37) accepts any file that a group may write, whichever group that is. By reading, `vp web` makes the same check.

**Fix.** The file's group counts only if the accounts on the reader's machine list the job's user in it. `vp web` uses the same code.

**Cost.** Another user's job's log cannot be shown if it is a third user's file that the job could write only by an ACL, or by a group that only its login had.

**Test.** `logs-prints-no-file-that-only-the-callers-group-can-write`.
