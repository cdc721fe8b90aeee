# checks-108: the case of `pkill` with a long command line failed on a slow machine

`pkill-finds-a-long-command-on-another-machine` failed in one run of `make test`, while the machine ran ten to twenty times slower than usual.

**Found by** that run of `make test`.

**Cause.** By reading, the case gave its four programs 2 s to start, and did not wait for them. One that has not yet been executed does not have the name that `pkill` looks for, on Linux either.

**Fix.** The case waits until each program has made its folder, and then for the same 2 s. The programs live for 20 s and not for 8, so that the first cannot end before the last has started. `pkill` is still called once, and must still end all four.
