# operator-3006: `vp logs` prints the caller's private file for another user's job

`vp logs` of another user's job prints any file of the caller's to which that user has linked the output.

**Found by** an independent test of the operator's tools.

**Cause.** `OutputFile::open_anew` (`cli/output_file.cc`) lacks the check `may_have_written`, which `tail` makes for `vp web`.

**Open.** The case `logs-prints-no-file-that-another-users-job-only-names` asks for the right result, and is expected to fail. It fails on 0.3.0 too.
