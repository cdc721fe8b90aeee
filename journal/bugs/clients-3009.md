# clients-3009: `cp /dev/stdin` refuses a file that has no path on its machine

Found by an independent test of the clients. **Open.**

`cp /dev/stdin` and `install` say that the file "was replaced" if stdin is a file in your own `/tmp`, or a far need's long here-string from bash.

**Cause.** If no path leads to a far file here, `stat` shows its proxy's inode, and a new opening has another proxy.

**Test.** `stdin-from-ones-own-tmp-can-be-copied`.
