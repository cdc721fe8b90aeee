# core-6: A subreaper's event loop hung after any node failure

After a failure, a subreaper with no children is told so only once a search has found no strays. Meanwhile `waitpid(WNOHANG)` gave
0, and no SIGCHLD followed.

**Found by** an independent review of version 0.2.0 (f0d7619).

Such a call now waits for the search.

`subreapers-event-loop-ends-after-a-failure-elsewhere` shows it.

After a node failure, one call with WNOHANG may take as long as a listing of the job.
