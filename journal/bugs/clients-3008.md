# clients-3008: a detached job finds its redirected list empty

Found by an independent test of the clients. **Open.**

`vp run --detach ./shot <frames` finds the list empty and gives 0, with no warning.

**Cause.** A detached job's stdin becomes `/dev/null` whatever it was. A refusal would do.

**Test.** `detached-job-does-not-drop-its-list-in-silence`.
