# files-1306: a program could not append to a file that it had made read-only

Found by an independent test of the fixes for shared files.

`fdopen(open(path, O_WRONLY | O_CREAT, 0444), "a")` failed the job, with one machine involved.

**Cause.** The fix for [files-1008](files-1008.md) made each append through a new opening, at the keeper too, and the mode forbade one.

**Fix.** At the keeper the program's own call is made, as `pwritev2` with `RWF_DSYNC`.

**Test.** `program-may-append-to-a-file-that-it-made-read-only`.
