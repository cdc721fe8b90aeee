# operator-3006: `vp logs` prints the caller's private file for another user's job

`vp logs` of another user's job prints any file of the caller's to which that user has linked the output.

**Found by** an independent test of the operator's tools.

**Cause.** `OutputFile::open_anew` (`cli/output_file.cc`) lacks the check `may_have_written`, which `tail` makes for `vp web`.

**Fix.** `OutputFile` is told whose job it reads, and checks each file that it opens.

**Test.** `logs-prints-no-file-that-another-users-job-only-names`.

`vp attach` makes the same check since [guards-9461](guards-9461.md).
