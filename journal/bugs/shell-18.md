# shell-18: any user's script could abort a daemon

A script met the limit on variables inside a trap. Unwinding the trap met the limit again, inside the handler of the first error, and nothing caught
that.

**Found by** an independent review of version 0.2.0 (f0d7619).

Unwinding no longer checks the limit. `Shell::run` also catches whatever is left, such as a failed allocation, and ends only that process, with a
notice that forbids success.

Test: `trap-that-runs-out-of-variables-kills-no-node`.
