# clients-6105: a script's own file stays behind a proxy after a need

Found by an independent test of the clients. **Open.**

After a `need -o` in a job that can be tried again, a `vsh` script's own commands get `EINVAL` from `copy_file_range` into a file that it opened with `exec 3>`.

**Cause.** As in [clients-6104](clients-6104.md), the mark of `watch_side_streams` (`src/shell/deed.cc:148`) outlasts the need. Later programs get a proxy, which is a pipe, and `copy_file_range` is not served on one. Inside the need that is the rest of [clients-5405](clients-5405.md).

**Test.** `script-can-copy-a-range-into-its-own-file-after-a-need`.
