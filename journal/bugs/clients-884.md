# clients-884: a workstation's `vp events` ended at a change of the secret

It gave 1 and said that its ticket was too old, although a new one was in its file.

**Found by** [the promise check](../promise-runs.md#with-lasting-work), once. It happens whenever the watcher has had no other reason to reconnect between the second step and the third.

**Cause.** A connection keeps the ticket that opened it. When a call was refused, only a client whose ticket had come from a node looked for another ([clients-883](clients-883.md)).

**Mended.** A client with a saved ticket now reads the file again, and if that has changed, connects anew and repeats its calls. A node also checks its watchers' tickets four times a second.
It used to check only before an event, which the watcher would then have missed.

Test: `watchers-outlive-a-restart-and-a-change-of-the-secret`, which now has a workstation too.
