# clients-6117: a frame with a seccomp filter cannot lock or map its side file

Found by an independent test of the clients.

In a job that can be tried again, a `need -o` with its own seccomp filter cannot take a record lock on a file opened with `9>`, map it or `fallocate` it, even on the script's node.

**Cause.** The side file is behind a proxy, and `go_home` (`src/native/calls/distant.cc:333`) exchanges none in a program that has its own filter.

**Fix.** A written file has no proxy now. It is looked at once, when the need ends, by [the rules for descriptors](../frames.md#descriptors).

**Test.** `sandboxed-frame-can-lock-its-side-file`.
