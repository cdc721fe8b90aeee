# clients-3012: a record lock is lost when its holder executes need

Found by an independent test of the clients.

A program that holds a record lock loses it, in silence, when it executes `need` or a program with a default need.

**Cause.** The real process ends when a shell takes its place, and `stream_for` does not look at `has_record_lock`.

**Fix.** No shell takes the place of a process that has a record lock, so the lock lasts. As with any other obstacle, `need` then gives 1. A `vsh` that is executed with the lock says so, and gives 126.

**Test.** `record-lock-lasts-through-an-exec-of-need`.

**Open:** such a program should keep its lock and also wait. See `holder-of-a-record-lock-waits-for-its-licence`, which passed while the lock was being lost. These were considered, and none was built.

| Way | What is wrong with it |
|---|---|
| Turn it into a lock of the description, which stays | The two kinds conflict, so there is a gap, and the program would then wait for its own lock |
| Leave a clone that shares the table of descriptors | The program is no longer the owner, so it can neither change nor drop the lock |
| Let the real process wait for room on its own node | It is exact, but needs a second waiter, with retries, in the agent |

**Made loud.** A program that cannot wait for its default need is not run, whatever that asks for, and the job fails and says why: `holder-of-a-record-lock-does-not-run-without-its-licence` and `record-lock-lasts-through-an-exec-of-need`. It still cannot wait.
