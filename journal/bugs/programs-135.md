# programs-135: a program that unblocked SIGTSTP just after a SIGCONT stayed stopped

A SIGTSTP was pending while it was blocked. A SIGCONT followed, and the program then unblocked the first. It stopped, and nothing was left to continue it.

**Found by** [an independent attack on the later fixes for real programs](../readings/programs.md).

The SIGCONT was still on its way from the core when the thread took the SIGTSTP. The agent found no stop pending and dropped the SIGCONT, and only then heard of the delivery.

The agent now remembers that a SIGCONT has come since the last stop signal that it sent, and does not stop the program for such a signal.

Test: `sigcont-undoes-a-stop-that-a-thread-has-not-yet-obeyed`. It costs a look at each thread's status for each SIGCONT.
