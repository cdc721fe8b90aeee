# core-404: a stopped job was kept for a day after its workstation fell silent

After Ctrl-Z on a workstation, the client's node died. When the workstation later fell silent, the job kept its room for a day, and not for `client_timeout`.

**Found by** an independent test of the clients.

**Cause.** A record that says that the client is stopped earned a day, although `vp-standby` reports such a client every 10 s.

**Fix.** Once a client on another machine than its node's has been reported since that node died, it has only `client_timeout` from its last report. The case is `stopped-job-is-hung-up-when-its-workstation-falls-silent-after-its-node`.

**Still open.** If the workstation falls silent before the first such report, the job is kept for a day. So is that of a client whose own machine falls silent with its node.
The coordinators cannot tell those from a client that has no standby, or one whose standby cannot connect, and to hang that up would lose its work. The job's record would have to say that a standby was heard.
`stopped-job-is-hung-up-when-its-workstation-falls-silent-with-its-node` shows it, and is expected to fail.
