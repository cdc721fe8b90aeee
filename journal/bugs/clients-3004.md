# clients-3004: `vp run -c` drops a `--` after its text

Found by an independent test of the clients. **Open.**

`vp run -c TEXT -- 1 2 3` takes 1 for `$0`, where `sh` takes `--`, so the first argument is dropped.

**Cause.** `run` drops a leading `--` even after `-c`.

**Test.** `dashes-after-shell-text-are-its-name`.
