# clients-6109: Python takes every failure for success if SIGCHLD is ignored

Found by an independent test of the clients. **Open.**

In a Python caller that ignores SIGCHLD, `run` gives 0 for a job that failed, and `kill`, `migrate` and the like raise no error.

**Cause.** `Cluster._call` (`python/vproc/cluster.py`) trusts `returncode`, which `subprocess` sets to 0 when it cannot collect the child.

**Test.** `python-caller-that-ignores-sigchld-hears-of-failures`.
