# ledger-802: a stopped `--retry` job ran to its end when its machine was lost

A wrangler stopped a job with `vp kill -STOP --job`. Its script's machine failed, and the next attempt ran and published.

**Mended.** SIGSTOP and SIGCONT to a detached job that has retries left are put on its record before `vp kill` returns. While it says stopped, the job is not run again, and `vp jobs` says that it waits for SIGCONT.
The case is `stopped-job-stays-stopped-when-it-is-run-again`.

Only `vp kill` of the job, its first session or its first group counts. A signal to single processes, or from inside the job, does not, and nor does Ctrl-Z in `vp attach`, whose stop lasts only as long as that client.
