# operator-4203: `vp logs` prints the caller's private file if its group may write it

Found by an independent test of the operator's tools.

As in [operator-3006](operator-3006.md), but the file had mode 660 and the caller's own group.

**Cause.** `may_have_written` (src/cli/output_file.cc:37) accepts any file that a group may write, whichever group that is. By reading, `vp web` makes the same check.

**Open.** Shown by `logs-prints-no-file-that-only-the-callers-group-can-write`. It fails on 0.3.0 too.
