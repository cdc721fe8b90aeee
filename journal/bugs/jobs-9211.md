# jobs-9211: a queued job began on a machine that took no work

It met the missing mount, and gave 1.

**Found by** an independent test of the core.

**Cause.** Nothing was asked at the end of the wait.

**Fix.** It passes the same gate as other attempts, which moves it to a node that takes work.

**Cost.** A job that is tied to that machine waits for it.

**Test.** `queued-job-does-not-begin-on-a-machine-that-takes-no-work`.
