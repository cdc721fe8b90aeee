# streams-18: `grep` and `cat` did not recognise their own far output, and filled the disk

`fstat` on a far file showed its proxy's device and inode. It now shows those that the file's path has on the caller's machine, if that path leads to the same
file there.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: the case `grep-does-not-read-its-own-far-output`. Cost: a `stat` by the agent for each such call.

The job's own stdout looks like a pipe ([streams-16](streams-16.md)), so `vp run grep -r ERROR . >out` still read `out`. The client now tells the job which file that is, and `fstat` of descriptor 1
shows it to `cat`, `grep`, `rg` and `tar`, with no question to the client. The cases are `grep-does-not-read-the-jobs-own-output` and `programs-pass-over-the-jobs-own-output`; `rg` was not run.
Cost: in a job whose output is a file, each `fstat` of descriptor 1 is trapped, and the job's record carries the file's path. The client adds an entry to the job's environment, which the node removes.

**Open at 2262ee74.** Other programs are shown a pipe, since one that takes its output for a file may seek in it, and would write a damaged file when that fails. The case is `program-knows-the-jobs-redirected-output`.
Since [streams-582](streams-582.md) a change of that file's mode or owner is made by its path, and so is refused on a machine that does not see it. A change of its times is dropped.
The job is not told which file its stderr is, so any change of that is dropped: `fchmod-closes-the-jobs-redirected-errors`.

**Mended.** Every program is shown the file, so the list of four names is gone. The client changes the mode, owner and times, of stderr too. [The design](../redirected-files.md) has the rest.

**Open at 5541b557.** `fstat` waits only 2 s for this machine's number for the device, since a frame that only prints must not wait for its mount. The case is `frame-knows-its-log-though-its-mount-is-slow`.

**Mended.** After those 2 s the number comes from this machine's table of mounts. That is wrong if the path has a link in it here, or an automounter has yet to act.
So until the lookup has borne the number out, every `stat` of that file is shown it too. `frame-knows-its-log-though-its-slow-mount-is-behind-a-link` has such a path.
