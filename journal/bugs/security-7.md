# security-7: a detached job emptied a file through a link named vp-J.out

Job IDs can be foreseen, so anybody who could write to a job's folder could plant a link, and the job truncated its target and wrote there.

**Found by** an independent review of version 0.2.0 (f0d7619).

The job's first process now opens that name with the builtin `vpoutput`. It follows no link, never truncates, and then checks the open file: it must be regular, and belong to the job's user,
the folder's owner or `nobody`. Otherwise the job ends with 126 and says why. A rerun opens its predecessor's file in the same way. The client makes the file with `O_EXCL`.
A file that the user names with `--output` is opened as `>` would.

The cases are `detached-output-destroys-no-file-through-a-link` and `detached-output-goes-into-no-strangers-file`. Whoever can write to the folder can still make the job fail.
