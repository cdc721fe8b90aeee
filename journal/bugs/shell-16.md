# shell-16: `wait -n` lost a status that `jobs` had shown

It never looked among the jobs that had been reported. It now takes those first, in the order in which they were reported.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: `wait-n-gets-a-status-that-jobs-has-shown`.
