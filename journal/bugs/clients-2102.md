# clients-2102: a detached job that no node takes has emptied its `--output`

**Found by** reading the mend of [clients-1212](clients-1212.md), which leaves it.

**Cause.** The client empties the file once the request has been judged. Whether another node will take the first process is known only when that has moved there, and by then it may write.

**Fix.** A file of the machine's own among the arguments is now refused as the request is judged. After any later refusal, the client puts back what it emptied, unless something has been written since.
To hold the process back at its new node until the client has emptied the file would make a detached job depend on its client.

**Cost.** The client reads the old file, up to 64 MiB. A longer one is still lost after a late refusal, with a warning.

**Tests.** `job-that-no-node-takes-leaves-its-output-file-alone`, `job-that-cannot-leave-its-folder-leaves-its-output-file-alone`.
