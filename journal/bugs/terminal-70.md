# terminal-70: a client that is killed after its machine's only node has died is not missed at once

A stopped client's node dies, and the client is then killed before it has found another. Its job is hung up only after `client_timeout`, or after a day if Ctrl-Z had stopped it, unless a node of that machine comes back.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

The client's `vp-standby` ended with it, but the node that sees that connection close cannot tell it from a reset, and to guess would lose jobs ([faults-4](faults-4.md)).

Now the child outlives the client for as long as it takes to send the new request `client exited`, if it has a connection just then. The node that gets it looks at the job's record 3 s later, and hangs the job up
if that still names this client. A child that is killed with its client, or has no connection, says nothing, and the job is then given `client_timeout`, like that of a silent machine.

The case is `job-is-hung-up-when-a-client-without-a-node-is-killed`. Cost: the child can outlive a killed client by half a second.
