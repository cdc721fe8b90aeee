# clients-3009: `cp /dev/stdin` refuses a file that has no path on its machine

Found by an independent test of the clients.

`cp /dev/stdin` and `install` say that the file "was replaced" if stdin is a file in your own `/tmp`, or a far need's long here-string from bash.

**Cause.** If no path leads to a far file here, `stat` shows its proxy's inode, and a new opening has another proxy.

**Fix.** Such a file is shown on device 0, which no mount has, with a digest of its device, inode and birth as its inode. Its own numbers would not do: they may be those of another file on this machine, which `cmp` would then take for the same.

**Test.** `stdin-from-ones-own-tmp-can-be-copied` and `far-needs-long-here-string-can-be-copied`.
