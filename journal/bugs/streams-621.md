# streams-621: a log could have two keepers

**How it showed.** Under load, `clients-file-is-appended-to-by-busy-frames` lost lines with status 0 in 3 runs of 24. The first guess was [another bug](streams-620.md). A trace of the keepers' names showed this one.

**Cause.** A keeper that has told a client that its log is unused must claim the log again before it uses it. That claim waits for the client's permit to run out. Meanwhile the keeper's sweep found the log unused, and withdrew it.
The registrar struck it off, and then sent its answer to the claim. So one node kept the log unlisted, and the next to ask became a second keeper.

**Mended.** A node sends no withdrawal while it has a claim under way.

**Test.** `Permits.LeaveALogOneKeeperThoughTheyHoldItsClaimUp`.
