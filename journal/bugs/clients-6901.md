# clients-6901: a stack beyond the daemon's limit is not grown

Found by an independent test of the fixes for core-6007.

A program whose stack is deeper than the daemon's own `ulimit -s` can have `posix_spawn` fail, or succeed for a missing program.

**Cause.** `Tracee::grow_stack_to` (`src/native/trace/tracee.cc:166`) uses `PTRACE_PEEKDATA`, for which the limit of the tracer counts, and `stash` (`src/native/process/syscall.h:47`) ignores the second failure. The case passes if the daemon starts with the larger limit.

**Fix.** The agent takes on the program's limit while it makes the stack grow. If a value still cannot be stored, the call gets `EFAULT`.

**Test.** `program-is-spawned-deep-in-a-stack-that-was-allowed-to-be-large`.
