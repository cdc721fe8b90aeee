# clients-881: SIGUSR1 to `vp run` ended the job

**Found by** putting `vp run` under a wrapper that asks for checkpoints.

**Cause.** `vp` took the default action, so its job was hung up.

**Mended.** SIGUSR1 and SIGUSR2 go to the first process, in order with the client's other signals. The whole job would be wrong: a frame with no handler would die.

Test: `sigusr1-for-the-client-does-not-end-its-job`.
