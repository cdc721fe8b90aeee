# core-6007: a spawn fails at a new depth of the stack

Found by an independent test of the core.

`posix_spawn`, `system` and `timer_create` now and then fail with `EINVAL` when a program is deeper in its stack than ever before, or a spawn succeeds for a program that is missing.

**Cause.** `Syscall::stash` (`native/process/syscall.h:45`) ignores a failed store. A stack grows only at the program's own access, so the kernel reads zeros or stale bytes. A `clone3` of zeros is a plain fork, without `CLONE_PARENT`. Some 25 other calls use `stash` too.

**Fix.** If the store fails, `stash` reads that place by `PTRACE_PEEKDATA`, which does grow the stack, and stores again. That costs two calls for each new page.

**Not mended.** [clients-6901](clients-6901.md). By reading, the store also still fails in the last 216 bytes of a stack that cannot grow.

**Test.** `program-is-spawned-at-any-depth-of-the-stack`.
