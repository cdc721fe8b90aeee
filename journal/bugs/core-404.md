# core-404: a stopped job was kept for a day after its workstation fell silent

After Ctrl-Z on a workstation, the client's node died. When the workstation later fell silent, the job kept its room for a day, and not for `client_timeout`.

**Found by** an independent test of the clients.

**Cause.** A record that says that the client is stopped earned a day, although `vp-standby` reports such a client every 10 s.

**Fix.** Once a client on another machine than its node's has been reported since that node died, it has only `client_timeout` from its last report. The case is `stopped-job-is-hung-up-when-its-workstation-falls-silent-after-its-node`.

**If the machine fell silent first: mended.** The coordinators could not tell that from a client with no standby, or one whose standby cannot connect, and to hang that up would lose its work.
A standby is now reported as soon as it connects. When its client says that it stops, the first coordinator notes on the job's record that the standby was heard from another machine than the client's.
The case is `stopped-job-is-hung-up-when-its-workstation-falls-silent-with-its-node`.

**A machine with several nodes: mended.** Its client starts a standby as it stops, and that connects to another machine. A job that is never stopped pays nothing.
The case is `stopped-job-is-hung-up-when-its-clients-machine-of-two-nodes-falls-silent`.
