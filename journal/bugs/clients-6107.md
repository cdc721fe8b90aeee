# clients-6107: a Perl frame that only locks a side file is rendered again

Found by an independent test of the clients. **Open.**

A `need -o` in Perl or Python that opens its inherited `9>lock` only to `flock` it is rendered again in each later attempt, with no notice.

**Cause.** Perl's `open` and Python's `fdopen` call `fstat`, which `account_for_side_stream` (`src/streams/holder/calls.cc:68`) cannot tell from the first step of a mapping or a new opening.

**Test.** `perl-frame-that-only-locks-a-side-file-is-skipped`.
