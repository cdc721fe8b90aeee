# terminal-11: A line typed ahead was lost if the job only polled

To answer a poll of its terminal, the client read a line from it.

**Found by** an independent review of version 0.2.0 (f0d7619).

It now only probes the terminal, as it does any other input.

`command-typed-ahead-outlasts-a-job-that-only-polls` shows it.

It has no cost.
