# clients-3012: a record lock is lost when its holder executes need

Found by an independent test of the clients. **Open.**

A program that holds a record lock loses it, in silence, when it executes `need` or a program with a default need.

**Cause.** The real process ends when a shell takes its place, and `stream_for` does not look at `has_record_lock`.

**Test.** `record-lock-lasts-through-an-exec-of-need`.
