# chance-4603: an empty pipe stayed exposed for as long as programs kept ending

**Found by** a chance failure of `reader-of-an-empty-pipe-outlives-a-node-where-programs-keep-ending`, which then failed 1 run of 18.

A reader was killed for lost input when a node fell silent, two seconds after the last byte had been read. It is a part of [streams-117](streams-117.md).

**Cause.** That mend keeps an assured pipe assured through the end of a program. An exposed pipe is looked at only after 25 ms in which nothing has exposed it again, and each end did.
The old case passed when the single early look, at the reader's move, fell between two ends.

**Fix.** An end no longer puts off the next look (`Exposure::on_end_of_program`). It still spoils one that is under way, since the program may have written after that look.

**Test.** `reader-of-an-emptied-pipe-outlives-a-node-where-programs-keep-ending`, which failed 4 runs of 4.

**Cost.** Such a pipe is looked at every 25 ms. If it is then assured and written to again, one exit waits for a warning.

**What remains.** Programs that end so often that one always does during a look keep the pipe exposed. That is within the open part of streams-117, as a failure just after an exit.
