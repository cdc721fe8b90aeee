# clients-6904: RWF_NOWAIT waits on a pipe that another node reads

Found by an independent test of the fixes for core-6012. **Open.**

`preadv2` with `RWF_NOWAIT` waits on an empty pipe that a program on another node reads too. So does a lone reader that has set and cleared `O_NONBLOCK`, on the job's input as well.

**Cause.** By reading: once the home has told its blocking mode, `may_wait` (`src/streams/holder/call.cc:17`) puts that before `Task::may_wait`. `as_opened` asks for `heeding_mode` even with `RWF_NOWAIT`.

**Test.** `read-that-must-not-wait-returns-from-a-pipe-that-another-node-reads`.
