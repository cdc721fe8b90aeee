# promises-155: a program that can have no proxy gets no signal while it waits for its log's keeper

This is what [promises-40](promises-40.md) left. A program with a seccomp filter of its own stays in its `open` of a shared log until the registrar has answered, which for a silent node is after the verdict.
By reading, any program's first write to that log holds up its handlers in the same way, and so does making or removing a file in `/tmp` while its home is silent.
The promise check has seen handlers wait 5 s behind a later write, whose keeper was paused. No case stages that.

**Found by** [an independent attack on the fix of promises-40](../readings/logs-and-older-files.md).

**Still open.** The `open` has been made by then, and could be made again only if its descriptor were closed by a call that the filter may punish. No fix was built.
The case is `signal-reaches-a-filtered-frame-that-opens-a-log-while-a-coordinator-is-silent`. Registrars are coordinators now, so `signal-reaches-a-filtered-frame-that-opens-a-log-while-its-origin-is-silent` passes.

A user sees: a program that appends to a shared log may run no signal handler while the log's keeper, or a coordinator, is silent and not yet declared dead.
