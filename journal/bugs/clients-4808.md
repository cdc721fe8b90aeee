# clients-4808: a real program cannot run an `env` script that its machine lacks

Found by an independent test of the fixes to the clients.

A real program gets ENOENT for a `#!/usr/bin/env bash` script that is on the job's first machine but not on its own. With `#!/bin/bash` the script runs.

**Cause.** By reading, `find_footing.cc:85` looks for the word after `env` in the question's `search_path`. The question from `compare_file` (`src/native/calls/unlike_machines.cc:132`) has none, so the first machine seems to lack the script too.

**Test.** `program-can-run-an-env-script-that-its-machine-lacks`.

**Mended.** With no `PATH` in the question, the search stops at `env`. What that executes is compared then.
