# clients-6115: a script for sh -p is refused

Found by an independent test of the clients. **Open.**

A script that begins `#!/bin/sh -p` gives 2.

**Cause.** `parse_options` (`src/shell/run/start.cc`) does not know `-p`, which dash and bash accept.

**Test.** `script-for-sh-p-runs`.
