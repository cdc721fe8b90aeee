# operator-1006: a waiting daemon exited if its program had been replaced

Found by an independent test of the operation of 0.3.0.

It ended with "cannot start again" when its scratch came.

**Cause.** It executed the path to which `/proc/self/exe` pointed, which then ends in "(deleted)".

**Fix.** It executes `/proc/self/exe` itself. The new program would not do, since it may speak another protocol than the farm.

**Tests.** `daemon-that-awaits-its-scratch-outlasts-an-install`.

**Cost.** None.
