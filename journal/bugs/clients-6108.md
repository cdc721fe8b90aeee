# clients-6108: a later attempt skips a need for a receipt of its own

Found by an independent test of the clients.

In a later attempt, a script that runs the same `need -o` several times, as for passes or after a failed check, runs it only once. It gives 0, or repeats its check for ever.

**Cause.** `DeedChecks::examine` (`src/shell/deed.cc`) asks only whether the job is past its first attempt. A receipt does not say which attempt made it, so the first pass's serves for the others.

**Fix.** A need claims the receipt with `O_EXCL`, once in each attempt of the job, and the attempt that makes one claims it too.

**Test.** `resumed-script-runs-each-pass-of-a-repeated-need`, `resumed-script-renders-a-rejected-frame-again`.
