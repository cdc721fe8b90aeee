# promises-7: a background program missed Ctrl-C as it set its handler

In the promise check, a worker that was started with `&` set its handler for SIGINT at the moment of the key. It got neither SIGINT nor SIGTERM, and the job waited out its grace.

**Found by** [the promise check](../promise-runs.md).

The agent told the core that SIGINT was caught when the call began. Ctrl-C then sent SIGINT, which the program still ignored. Now the call runs first, and the program goes on once the daemon knows.

The opposite gap was as wide: a shell's child ignores SIGINT for `&` before the core knows why, and under dash that lasted until its exec. Ctrl-C's SIGINT is now marked. If a program has ignored it, and turns out to have done so only for `&`, it gets SIGTERM then.

A child that a real shell forks while it blocks Ctrl-C's signal does not get it, as on Linux, and so waits out the grace. Its parent had the signal first.

Tests: `ctrl-c-reaches-a-background-program-that-is-setting-its-handler`, `ctrl-c-reaches-a-background-command-that-has-yet-to-be-executed`.
It costs a background program a round trip to the daemon when it sets that action. A signal has one more field on the wire.
