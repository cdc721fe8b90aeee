# core-9502: a job fails if it kills a helper while its workstation is away

Found by an independent test of the core.

A client on a machine with no node is promised that it may lose its link for 60 s with no harm.

If the job sends SIGKILL meanwhile to a process that was printing, as `Popen.kill`, `subprocess.run(timeout=...)` and `timeout -s KILL` do, it ends with status 1 and
"a process ended while the job's client was not answering, so its last output may be missing". That is so however long the client has been back, and though no node has failed. Four seconds without the link are enough.
It was also seen when only the link to the client's node was cut, and in a load with 30% loss on the workstation's link.

**Cause.** SIGKILL passes a stalled backlog, and `Exits::leave_debt` notes a doubt, though the backlog is still sent. `AttachedClients::conclude` withdraws the doubt only if `client.sequence == 1`.
A client leaves a node that has been silent for 2 s, so after a lost link it is often on its second connection, and the doubt stands for good.

**Elsewhere.** By reading, so it is for any job whose client has ever changed node, after a crash, a drain or `vp attach`, and for any process that ends on a draining node while the client is silent.

**Suggested fix.** Have the node that noted the doubt keep the job, as `KeptJobs` does, and withdraw the doubt once that debt is safe. Only a backlog that is really dropped should fail the job.

**Open.** The case is `job-that-kills-a-helper-succeeds-though-its-workstation-is-away`.
