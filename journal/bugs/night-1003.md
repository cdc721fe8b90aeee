# night-1003: `need -o` dropped the job's own stdin in silence

Found by an independent test of the night's work. `vp run need -o picture sort -o picture <scene` made an empty picture, with status 0.

**Cause.** The job's own stdin was replaced by a `/dev/null` that could be read.

**Fix.** Any stdin that is a file or a pipe becomes a *withheld* stream, whose reads come to the daemon. The whole need ends with status 1, and there is no receipt. See [the decision](../finished-needs.md).

**Cost.** A command that reads its stdin and does not need it must now be given `</dev/null`.

**Tests.** `need-with-an-output-does-not-drop-the-jobs-own-input`, `frame-that-only-looks-at-its-stdin-is-not-ended`.
