# operator-2202: a healthy node took its spawner for killed

Seen once in a loaded run of the cases. An independent test of the operator's tools then met it in 1 job of 408, and made it certain.

A job failed with "the node's spawner was killed", though nothing had been.

**Cause.** The daemon took the end of Asio's `async_wait` on the spawner's socket for its hang-up. Asio queues events with a descriptor's state, and gives a closed descriptor's state to the next one that is opened. So an event of a connection to etcd that had just been closed ended the new wait.

**Fix.** `os::when_ready` asks the kernel, and waits again if the descriptor is not ready. The three other waits whose end was taken for proof use it too: the watcher's hang-up, a child's exit, and the last close of a pidfd. The rest try to read or write, and were sound.

**Tests.** `job-that-waited-for-a-stalled-store-runs-its-program`, and `SpawnerLink.AnEventOfADescriptorThatWasJustClosedIsNotTakenForTheSpawnersDeath`.

**Cost.** One `poll` for each of those events.
