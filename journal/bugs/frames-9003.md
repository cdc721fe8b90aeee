# frames-9003: a frame that was signalled or killed for memory was done

A renderer answered `vp kill --job` by saving half a picture and exiting with 0. Another was killed for memory behind `| tee`. Both jobs gave 0, and a job that came `--after` made its film.

**Found by** an independent test of frames and retries.

**Cause.** vproc withheld the receipt, and left the status.

**Fix.** A run that is in doubt has failed: [one verdict](../whole-pictures.md).

**Cost.** A frame that is sent SIGUSR1 to print its progress fails.

**Tests.** `killed-shot-is-not-taken-for-finished`, `frame-whose-renderer-was-killed-for-memory-is-not-done`, `frame-is-in-doubt-only-after-a-signal-from-outside`, and `Verdict` in the test `frames`.
