# clients-2102: a detached job that no node takes has emptied its `--output`

**Found by** reading the mend of [clients-1212](clients-1212.md), which leaves it.

**Cause.** The client empties the file once the request has been judged. Whether another node will take the first process is known only when that has moved there, and by then it may write.

**Open.** A fix must hold the process back at its new node until the client has emptied the file, or has gone. That was not built. It is shown by `job-that-no-node-takes-leaves-its-output-file-alone`.
