# clients-6105: a script's own file stays behind a proxy after a need

Found by an independent test of the clients.

After a `need -o` in a job that can be tried again, a `vsh` script's own commands get `EINVAL` from `copy_file_range` into a file that it opened with `exec 3>`.

**Cause.** As in [clients-6104](clients-6104.md), the mark of `watch_side_streams` (`src/shell/deed.cc:148`) outlasts the need. Later programs get a proxy, which is a pipe, and `copy_file_range` is not served on one. Inside the need that is the rest of [clients-5405](clients-5405.md).

**Fix.** A written file has no proxy now. It is looked at once, when the need ends, by [the rules for descriptors](../frames.md#descriptors). On a far file, `copy_file_range` now passes through the agent as `splice` does: `far-need-finds-free-space-and-copies-a-range`.

**Test.** `script-can-copy-a-range-into-its-own-file-after-a-need`.
