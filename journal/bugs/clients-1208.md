# clients-1208: Ctrl-C in a Python caller cut the job's grace short

Under `Cluster.run(grace=20)`, a trap of 5 s saved no checkpoint, and the job gave 129.

**Found by** an independent test of the clients.

**Cause.** `subprocess.run` kills its child at a `KeyboardInterrupt`, so the job was hung up.

**Fix.** The call waits for `vp` before it passes the exception on, until a second Ctrl-C. After 2 s it sends SIGHUP, which ends the job if only Python had the signal, and which `vp` otherwise ignores. A second SIGINT would have meant SIGKILL.

**Test.** `ctrl-c-in-a-python-caller-leaves-the-job-its-grace`.
