# clients-1212: a refused job emptied its output file

`vp run --detach --output LOG --account nope` started nothing, and left LOG empty.

**Found by** an independent test of the clients.

**Cause.** The client emptied the file before the node had seen the request.

**Fix.** If the file has anything in it, the client first has the node judge the whole request.

**Test.** `refused-job-leaves-its-output-file-alone`.

**Cost.** The request is then sent twice.

**Left.** A job that passes, and then cannot start, as when its user has just reached a limit or no node accepts its first process, has emptied the file, as `command >LOG` does when its fork fails: [clients-2102](clients-2102.md).

**Rejected.** If the job emptied the file, whoever read it just after `vp run` would see the last run's. If the client did so afterwards, it could cut the job's first lines.
