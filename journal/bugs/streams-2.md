# streams-2: `vp run >file` exited 0 when the file server refused the bytes at close

The client wrote through a duplicate, and closed that unchecked after it had decided on its status.

**Found by** an independent review of version 0.2.0 (f0d7619).

Each write to a file that may be on a server is now flushed, and stdout and stderr are flushed once more before the status is decided. An error counts as lost
output.

Test: the case `client-reports-a-write-error-that-comes-at-close`, on FUSE. It was not run on the kernel's NFS. Cost: a flush for each batch of output to such a
file.
