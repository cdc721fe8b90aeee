# clients-6801: a need that times out in a stalled read is not tried again

Found by an independent test of the mend of [clients-4112](clients-4112.md), which causes it.

If a file server stalls while a `need --retry --on timeout` reads an open file that it has to itself, there is no retry, and the job gives 124.

**Cause.** By reading, `Homes::perform_on_file` copies the counts when it is asked for them, but takes the offset only after the calls that are under way. The stalled read is then in the offset and not in the counts, so `bytes_to_undo` takes it for another's.

**A possible mend.** Copy the counts when the seek returns.

**Fix.** The counts are taken when the seek has been made, and so after any read that was ahead of it.

**Test.** `need-that-times-out-in-a-stalled-read-is-retried`.
