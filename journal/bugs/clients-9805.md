# clients-9805: Python's env= and cwd= failed where vp run worked

Found by an independent test of the clients. **Mended.**

**How it showed.** Inside a job, a call with `env=` was refused or gave 75. With a `cwd` that is a link only on the workstation, the job gave 126. With stdin and stdout closed, `run` raised "vp has ended with no status".

**Cause.** The module dropped `VP_FARM`, left `PWD` as it was, and let the status pipe become descriptor 1.

**Fix.** It keeps `VP_FARM`, sets `PWD` as `cd` would, and moves the pipe above 2.

**Cost.** None.

**Test.** `python-in-a-job-finds-the-farm-with-an-environment-of-its-own`, `python-submits-from-a-folder-that-is-a-link-here`, `python-runs-a-job-with-its-streams-closed`.
