# clients-2501: a bash script with a byte-order mark and `-ep` gave 127

**Found by** an independent test of the mends to the clients.

**Cause.** The mend of [clients-1406](clients-1406.md) relies on `BASH_ENV`, which bash does not read under `-p` or `--posix`.

**Fix.** Those modes are turned on at the end of that file instead. Bash has by then imported any functions in its environment, which `-p` would have passed over.

**Test.** `marked-bash-script-runs-with-option-p`.
