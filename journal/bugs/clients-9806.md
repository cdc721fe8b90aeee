# clients-9806: vp status counted queued frames as failed while their script was being lost

Found by an independent test of the clients. **Mended.**

**How it showed.** It gave 0 with 199 of 200 frames failed, for a job that was then run again. `vp skip`, `vp requeue` and `vp logs -f` believed the same.

**Cause.** The record was read before the verdict, and the processes after it.

**Fix.** The record is read again afterwards, and the listing must have the first process unless the record has its status. Otherwise `vp` looks again, and after 12 s gives 75. See [the decision](../listings-of-one-moment.md).

**Cost.** One more round trip for a job that has not ended. While etcd is stopped, a job whose script has just ended before its frames gives 75, where it was answered before.

**Test.** `status-counts-no-queued-frame-as-failed-while-its-script-is-being-lost`, `followed-log-of-a-frame-outlasts-its-script`.
