# checks-5: the preset `coverage` counted nothing for real clusters

**How it showed.** After the tests of e2e `run` there was no `.gcda` file.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** gcov writes its counts when `main` returns. `vp` and the spawner end by `_exit`, agents are always killed, and so are daemons, by `vp cluster down`.

**Fix.** In that build alone (`os/coverage.h`), `vp` and the spawner write their counts as they end, and daemons and agents every 0.7 s. An agent is idle for longer than that before it is killed,
and `vp cluster down` waits for two such periods. Helpers, and agents of a user who may not write to the build folder, still count nothing.

**Test.** None in `make test`, which would need a second build of everything. By hand, one file each of the daemon, the agent and the spawner was compiled for coverage and linked with the release build.
After one job on three nodes, gcov gave 100%, 51% and 55% of their lines. The whole preset was not built again.

**Cost.** None in other builds.
