# files-221: a job from a machine with no working node used another machine's /tmp

On a workstation, or a machine whose node was drained, `vp run -c 'cp /tmp/scene /tmp/picture'` read and overwrote another machine's files, with status 0. So did `dd if=/tmp/scene`, `cat ../tmp/scene` and `cp x /tmp/new`.

**Found by** an independent test of the clients.

**Cause.** Such a job's home is the machine of the node that began it. It was refused only for an argument that was by itself an absolute path, and that existed.

**Fix.** The node reads the arguments as it does for ties, and refuses the job if they name anything inside a local place other than `/run`. The client also resolves relative names: all that have `..` in them, and the first 16 others.
A detached job's later attempts keep their home, so their arguments are not read again.

**Tests.** `job-from-a-drained-machine-spares-another-machines-file`, `workstations-job-reads-no-other-machines-file` and `workstations-local-path-is-refused-however-it-is-given`.

**Cost.** From such a machine, a `-c` text that only uses `/tmp/NAME` for scratch is refused too, and so is a pattern such as `grep /tmp/foo`. Every `vp run` looks up to 16 more names.

[files-234](files-234.md) took the commonest of those refusals back.

**Limits.** The text of a script's file is not read: most that mention `/tmp` only want scratch, and nothing tells which. See [files-234](files-234.md).
