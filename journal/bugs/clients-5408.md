# clients-5408: a frame that only holds a removed program is rendered again

Found by an independent test of the fixes to the clients. **Open.**

A `need -o` that only inherits a memfd, or a removed file that may be executed, is rendered again in a later attempt.

**Cause.** `needs_real_descriptor` (`src/shell/deed.cc:155`) has it go unwatched. This is the cost that clients-4806 records.

**Test.** `need-that-only-holds-a-removed-program-is-skipped`.
