# frames-7203: a shot that was submitted again did not wait for its killed writes

**Found by** reading, with [frames-7202](frames-7202.md). A frame was killed on a stalled mount, and the shot was submitted anew. The late bytes could land on the new picture, with status 0.

**Cause.** Only a job's own next attempt knew of them.

**Made loud.** The first coordinator tells every node of such a job, once. A new job of the same user and command waits 3 s for the writes, and is then refused. Other starts cost nothing.

**What is left.** A job with another command may write the same files, and a node that starts later has not been told. The killed job's notice is then the only warning.
Nobody knows which files a job will write, and to hold back all of a user's jobs would let one machine's mount stop work that does not use it.

**Test.** `killed-frame-does-not-spoil-the-picture-of-its-shot-submitted-again`.
