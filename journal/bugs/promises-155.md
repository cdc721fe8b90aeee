# promises-155: a program that can have no proxy gets no signal while it waits for its log's keeper

This is what [promises-40](promises-40.md) left. A program with a seccomp filter of its own stays in its `open` of a shared log until the registrar has answered, which for a silent node is after the verdict.
By reading, any program's first write to that log holds up its handlers in the same way, and so does making or removing a file in `/tmp` while its home is silent.
The promise check has seen handlers wait 5 s behind a later write, whose keeper was paused. No case stages that.

**Found by** [an independent attack on the fix of promises-40](../readings/logs-and-older-files.md).

**Open at 5541b557.** The `open` has been made by then, and could be made again only if its descriptor were closed by a call that the filter may punish. No fix was built.
The case is `signal-reaches-a-filtered-frame-that-opens-a-log-while-a-coordinator-is-silent`. Registrars are coordinators now, so `signal-reaches-a-filtered-frame-that-opens-a-log-while-its-origin-is-silent` passes.

**Now a stated limit,** which is no fix. It is merely late, as a handler is behind a hard NFS mount. `signal-reaches-a-filtered-frame-that-opens-a-log-once-a-silent-coordinator-is-dead` asserts what is promised, in place of the first of those cases.

**Mended for the `open`.** The descriptor need not be closed. When a signal is due, the call is wound back and the descriptor is kept, unknown to the program. The repetition, from the same stack with the same path and flags, is given it and waits on.
The case is `signal-reaches-a-filtered-frame-that-opens-a-log-while-a-coordinator-is-silent`.

**Cost.** A handler that jumps out of that `open` leaves one descriptor open.

**Left,** with no case: the waits of a write, of `F_SETFL` and in `/tmp`.
