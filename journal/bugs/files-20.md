# files-20: a parent read nothing from the temporary file that its child had filled

With a scratch folder, a parent that held a temporary file open read it as empty after `wait`.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** The file server's client trusts an open file's size for some seconds.

**Fix.** After a real program has waited for a child, its agent fetches anew the attributes of the files that it has open in the scratch folder, and opens each
once, which drops stale pages. This was run against an imitation of NFS only.

**Shown by** `open-temporary-file-shows-what-a-frame-wrote`.

**Cost.** With a scratch folder, each successful wait lists the program's descriptors.
