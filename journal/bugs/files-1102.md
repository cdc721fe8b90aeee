# files-1102: a log lost lines between the file server and the farm

Found by reading, beside [known-10](known-10.md).

A frame on the file server's own machine and one elsewhere took turns to append. Half the lines were lost, with status 0.

**Cause.** The log had one name on the server's disk and another on the mount, and so two keepers.

**Fix.** A log's name has the `Exports` of known-10.

**Test.** `log-loses-no-line-between-the-file-server-and-the-farm`.
