# clients-2205: a rush job cannot evict frames whose script was lost

Found by an independent test of the clients. **Open.**

Once a shot's script's node has failed, its running `--evict` frames keep their room until they finish, and `vp requeue` is refused.

**Cause.** `room/evictions.cc` evicts only a frame whose parent will run it again, though here the job's next attempt would. No mend has been tried.

**Test.** `rush-job-evicts-frames-whose-script-was-lost`.
