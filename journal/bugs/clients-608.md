# clients-608: a `vp run` inside a workstation's job is refused at random if it names a file in `/tmp`

About half of such calls are told that the file is their machine's own and that no node there can run the job, although that machine has a node.

**Found by** an independent attack on the fix of [files-234](files-234.md). The build before that fix does the same.

**Cause.** We have not traced it. We suspect that the inner client uses the ticket that it has inherited, calls any node, and is then taken for a workstation.

**Left open at first.** No fix was built. The case is `job-that-a-workstations-job-starts-may-use-its-machines-tmp`.

A user saw: a `vp run` inside a workstation's job is refused about half the time if it names a file in `/tmp`.

**Ended: mended.** [One `/tmp`](../one-tmp.md) leaves nothing to copy or to go home for. Its case passes.
