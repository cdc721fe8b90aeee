# clients-2205: a rush job cannot evict frames whose script was lost

Found by an independent test of the clients.

Once a shot's script's node has failed, its running `--evict` frames keep their room until they finish, and `vp requeue` is refused.

**Cause.** `room/evictions.cc` evicts only a frame whose parent will run it again, though here the job's next attempt would.

**Fix.** Such a frame is evicted without asking. It outlives its need only in a job that has a retry left, whose next attempt runs it. `vp requeue` of it is still refused.

**Test.** `rush-job-evicts-frames-whose-script-was-lost`.
