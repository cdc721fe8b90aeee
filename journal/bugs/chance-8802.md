# chance-8802: a move made a thread's wait again as another call

A JVM aborted just after a move, with "The futex facility returned an unexpected error code".

**Found by** `software_event_loops` on busy cores: once in 8 runs, and once in 30 runs of `test_jvm` alone.

**Cause.** A thread in `restart_syscall` does not show which call that stands for, so we note each call that we see interrupted. The kernel can also restart a call with no stop, probably when another thread takes the signal that woke this one.
The note is then of an earlier call. We traced 1,302 such moves. In one, a futex's arguments were given to `clock_nanosleep`, and those 30 runs had one failure.

**Wrong guess.** That a stepped `FUTEX_WAKE` had reached the handler of the priority-inheritance operations. The same trace showed none.

**Fix.** The note has the call's first two arguments, and counts only while the thread's registers have them too.

**Not mended.** A call that we do not know ends with `EINTR` at the destination, as it did when there was no note. glibc's waits go on after that, but a bare `poll` or `nanosleep` shows it to the program.

**Test.** `TraceeTest.ARestartThatWeDidNotSeeBeginIsNotMadeAgainAsAnEarlierCall`. It sets up the registers, since no program that we know provokes the race at will.
