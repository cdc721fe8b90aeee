# programs-78: signals overtook each other in a program with several threads

Of 5,000 queued signals to a program with busy threads, two changed places in most runs on a loaded machine.

**Found by** whom, or how, was not recorded.

The gate took a handler to have left after 20 ms if the program slept with the signal unblocked. It asked that of the last thread, and of the mask that all threads have in common, so it was nearly always true. The next signal then went to another thread.
The gate now looks at the handler's own thread: its state, its mask and its processor time.

There was a second cause. The gate could see that a handler had left before it heard of its return, and that return was then counted against the next signal's handler, on another thread. Only the handler's own thread now counts.

Tests: `signals-keep-their-order-among-threads`, and `storm-of-signals-keeps-its-order-among-busy-threads`, which races. A signal may now wait the whole second for such a handler, as it does in a program with one thread.
