# clients-1207: a command for a local cluster was answered by the farm

With a farm's `VP_TICKET` set and a local cluster in use, a pause of the local node sent commands to the farm, which said "no such process".

**Found by** an independent test of the clients.

**Cause.** The dialer took the folder's nodes and the ticket's for those of one cluster.

**Fix.** They are one cluster only if some node has the same number and address in both. Otherwise the client keeps to the folder if that had nodes at its first connection, and to the ticket if it had none.

**Test.** `client-never-answers-from-another-cluster`.
