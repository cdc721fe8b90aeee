# clients-4105: a retried need cannot open its memfd by `/dev/stdin`

Found by an independent test of the clients. **Open.**

On a farm, a `need --retry` whose stdin or stdout is a memfd gets "No such file" for `/dev/stdin` or `/dev/stdout`.

**Cause.** Not proved. Under `--retry` the file is served by the daemon, so that its use is counted. Opening it anew then fails on a farm, though not on one machine, nor for a removed file.

**Test.** `retried-need-opens-its-memfd-by-dev-stdin`.
