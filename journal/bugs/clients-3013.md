# clients-3013: a skipped need leaves its other output empty

Found by an independent test of the clients. **Open.**

With `need -o beauty render 3>depth`, a later attempt empties `depth`, skips the frame and gives 0.

**Cause.** `DeedChecks::examine` looks only at stdout and stderr.

**Test.** `skipped-need-does-not-empty-its-side-output`.
