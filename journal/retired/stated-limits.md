# Bugs that became stated limits

None of these is a fix: the product does what it did. Each is loud, merely late, outside the fault model, or what Linux gives.
Its case used to demand more, and was expected to fail. It now asserts [what is promised](../../docs/promises.md), and must pass.

**All of these are open again.** A case that asks for the right result stands beside each weaker one.

| Bug | Old case | New case | Why it may be a limit |
|---|---|---|---|
| [membership-3](../bugs/membership-3.md) | `farm-survives-the-loss-of-its-link-to-etcd-and-two-coordinators` | `side-without-etcd-and-two-coordinators-is-reported-dead` | The side with the majorities wins a partition, and the loss is reported. |
| [membership-300](../bugs/membership-300.md) | `node-three-relays-away-keeps-its-work` | `node-three-relays-away-keeps-its-work-or-is-reported-dead` | Routing is promised through two relays. The loss is reported. |
| [membership-17](../bugs/membership-17.md) | `status-survives-one-etcd-machine-put-back-bit-for-bit` | `status-survives-one-etcd-disk-put-back-bit-for-bit` | A machine whose memory is put back is outside the fault model, as this bug's entry shows that it must be. |
| [membership-18](../bugs/membership-18.md) | `death-is-reported-in-10-s-while-etcd-has-no-majority` | `death-is-reported-once-etcd-has-a-majority-again` | A verdict needs etcd's majority. The report is only late. |
| [membership-19](../bugs/membership-19.md) | `node-that-stalls-as-etcd-fails-thaws` | `node-that-stalls-as-etcd-fails-has-its-fate-once-etcd-is-back` | Without etcd's majority, a verdict that may have been stored cannot be ruled out. The job is only late. |
| [core-17](../bugs/core-17.md) | `shell-goes-on-past-a-million-children-whose-pids-it-has-read` | `shell-that-remembers-more-children-than-there-are-pids-says-so` | Linux too refuses a fork when PIDs run out. It is loud. |
| [programs-10](../bugs/programs-10.md) | `managed-shell-reaches-a-programs-own-terminal` | `managed-shell-fails-aloud-on-a-programs-own-terminal` | It is loud, and a real `sh` works there. |
| [clients-434](../bugs/clients-434.md) | `job-under-nohup-reaches-its-terminal` | `job-under-nohup-is-told-that-it-has-no-terminal` | As under `ssh`, a job has a terminal only if a standard stream is one. The call fails. |
| [clients-548](../bugs/clients-548.md) | `retried-job-appends-its-output-once` | `retried-job-announces-that-it-appends-again` | A rerun on Linux appends again too, and the retry is announced. |
| [shell-10](../bugs/shell-10.md) | `script-works-in-its-folder-below-a-private-one` | `script-below-a-private-folder-sees-its-files-or-says-why-not` | A node must reach the folder by its path. The job fails, and names it. |
| [streams-117](../bugs/streams-117.md) | `reader-of-an-empty-pipe-outlives-a-node-where-programs-keep-ending` | `reader-of-a-pipe-whose-bytes-may-be-lost-is-killed-for-that` | The kill is promised whenever bytes may have been lost. It is loud. |
| [streams-110](../bugs/streams-110.md) | `log-outlives-its-node-and-its-deputy` | `log-that-loses-its-node-and-its-deputy-fails-the-job` | An open file outlives one failure at a time. The job fails, and says why. |
| [promises-1](../bugs/promises-1.md) | `append-succeeds-though-its-logs-node-falls-silent` | `append-in-doubt-is-made-at-most-once-and-fails-the-job` | An append in doubt gives `EIO`, which is the honest answer. |

programs-17, streams-5 and streams-231 were candidates too. Each hangs for ever with no word, which is neither loud nor late, so they stayed open at first.

## Later

[Somebody else has read these](../readings/lasting-work.md), and did not agree that streams-231 is merely late.

| Bug | Old case | New case | Why it may be a limit |
|---|---|---|---|
| [files-454](../bugs/files-454.md) | `two-jobs-only-read-one-wal-database` | `second-reader-of-a-wal-database-that-cannot-move-fails-aloud` | SQLite has no WAL mode across machines. The job fails, and says why. |
| [files-455](../bugs/files-455.md) | `database-is-usable-though-another-job-has-it-open-on-a-drained-machine` | `job-kept-from-a-database-on-a-drained-machine-fails-aloud` | The same. |
| [programs-17](../bugs/programs-17.md) | `lock-gets-a-mutex-whose-moved-thread-died-with-its-node`, `trylock-gets-a-mutex-whose-owner-died-with-its-node` | `lock-never-takes-a-mutex-for-sound-whose-moved-thread-died-with-its-node`, `trylock-never-takes-a-mutex-for-sound-whose-owner-died-with-its-node` | Linux leaves such a mutex locked after a power cut too. |
| [room-73](../bugs/room-73.md) | `need-is-held-to-its-memory-in-named-files-of-dev-shm` | `need-without-a-cgroup-is-held-to-its-memory-in-mapped-files-of-dev-shm` | Only a cgroup can hold such files, and the package has one. |
| [promises-155](../bugs/promises-155.md) | `signal-reaches-a-filtered-frame-that-opens-a-log-while-a-coordinator-is-silent` | `signal-reaches-a-filtered-frame-that-opens-a-log-once-a-silent-coordinator-is-dead` | It is merely late. |
| [streams-231](../bugs/streams-231.md) | `reader-sees-the-end-when-the-job-closes-its-output` | `reader-sees-the-end-of-closed-output-when-vp-run-exits` | The end comes when `vp run` exits. |
