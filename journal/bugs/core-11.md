# core-11: Ctrl-Z stopped `vp`, but the job ran on

A client sends its signals one at a time. If an earlier one was waiting for a silent node, the SIGSTOP stayed in the client's queue, and `vp` stopped itself a second later with it unsent.

**Found by** an independent review of version 0.2.0 (f0d7619).

That second, and the note on the job's record, now begin when the SIGSTOP is sent. The case is `ctrl-z-stops-the-job-after-a-resize`.
In that situation the prompt now waits for the silent node's verdict, and `vp` says which node it is waiting for.
