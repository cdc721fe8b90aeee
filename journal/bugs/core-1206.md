# core-1206: `waitpid` gave EINTR in a move

A parent with a handler for SIGCHLD got EINTR from 24 of 200 waits while it was being moved. Linux looks for a status before it looks for a signal.

**Found by** an independent test of the core.

**Cause.** The freeze interrupted the call, and the destination delivered signals before it made the call again.

**Fix.** A wait that a freeze interrupts is wound back, so no handler runs until it has been made again. Any other signal than SIGCHLD still interrupts it first, since make's handler for Ctrl-C expects to find its children unreaped.
To restart the call after the handler would not do: a handler that reaps would leave it ECHILD.

**Test.** `moved-parent-gets-the-status-that-it-was-waiting-for`. It costs one more stop in such a move.
