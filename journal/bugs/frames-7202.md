# frames-7202: a foreground job's next attempt did not wait for killed writes

**Found by** reading. A frame was killed on a stalled mount, and its job was then run again by its client. The late bytes could land on the new picture.

**Cause.** Only the attempts that the cluster begins asked `KilledWrites`, and a foreground job's killed programs were flushed only if they could not end.

**Fix.** A job that may be run again has them flushed, unless it has had a Ctrl-C, and the client's request for the next attempt waits for that.

**Test.** `killed-frame-does-not-spoil-the-picture-of-a-foreground-retry`.
