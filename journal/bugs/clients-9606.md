# clients-9606: a requeued frame did not get its folders again

The artist removed a held frame's half-filled folder, and requeued it. It failed with "Directory nonexistent".

**Found by** an independent test of the clients.

**Cause.** `need --each` made the folders only as it first queued a frame.

**Fix.** Each later run of the frame makes them once it has room. A first run does not, so a folder that is removed while that is queued still fails it, aloud.

**Cost.** One call for each folder, in each run but the first.

**Test.** `requeued-frame-gets-its-folders-again`.
