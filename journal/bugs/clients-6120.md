# clients-6120: vp logs -f skips the start of a log that is emptied and refilled

Found by an independent test of the clients.

If a log is emptied and grows past its old size between two looks, as by `echo error >/dev/stderr` in bash, `vp logs -f` drops its first bytes.

**Cause.** `OutputFile::copy_from` (`src/cli/output_file.cc:127`) knows an emptied file only by a smaller size.

**Test.** `followed-log-that-is-emptied-and-refilled-is-shown-whole`.

**Ended as a stated limit,** which is no fix: [it is the same on Linux](../same-on-linux.md). `followed-log-is-known-to-be-emptied-by-its-size-as-in-tail` asserts what is promised, in place of `followed-log-that-is-emptied-and-refilled-is-shown-whole`.
