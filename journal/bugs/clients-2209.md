# clients-2209: Python's `kill` sent nothing while etcd was down

**Found by** an independent test of the clients.

**Cause.** It always gave `vp kill` a request ID of its own making, and such an ID must first be noted in etcd.

**Fix.** It lets `vp` make one, and reads that from its advice after status 75.

**Test.** `python-kills-a-job-while-etcd-is-down`.

**Cost.** Such an ID is good for eight minutes, as on the command line.
