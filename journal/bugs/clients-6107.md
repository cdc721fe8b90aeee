# clients-6107: a Perl frame that only locks a side file is rendered again

Found by an independent test of the clients.

A `need -o` in Perl or Python that opens its inherited `9>lock` only to `flock` it is rendered again in each later attempt, with no notice.

**Cause.** Perl's `open` and Python's `fdopen` call `fstat`, which `account_for_side_stream` (`src/streams/holder/calls.cc:68`) cannot tell from the first step of a mapping or a new opening.

**Fix.** A written file has no proxy now. It is looked at once, when the need ends, by [the rules for descriptors](../frames.md#descriptors).

**Test.** `perl-frame-that-only-locks-a-side-file-is-skipped`.
