# clients-546: a job whose client had vanished wrote into nothing, and found a false end of its input

After `vp run` was killed, a trap's `cat part && rm part` lost both. A job that ignored SIGHUP replaced a list with the few lines that it had read, and gave 0.

**Found by** an independent test of the clients.

**Cause.** A job that has been hung up has no client, and its streams were served like those of one that was started so: writes succeeded, and reads found the end.

**Fix.** Its writes fail with `EIO`, as on a terminal that has been hung up. A read of the terminal finds the end, as on Linux. Any other read waits for the signal or for the end of the grace, since most readers take an error for the end too.

**Tests.** `hung-up-job-keeps-the-part-that-it-cannot-hand-over` and `hung-up-job-finds-no-end-in-the-middle-of-its-input`.

**Cost.** A handler that gives up when it cannot print does not finish.
