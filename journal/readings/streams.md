# A second reading of the fixes to streams

## Tests that were changed

- **`recovery_test.cc`, and the fault check `shared_logs_survive`:** an append that meets its home's death may now fail. That is less than they asked before, and
  less than "a regular file outlives the node that opened it" reads as. But the old demand cannot be met together with [streams-8](../bugs/streams-8.md): a home
  that appended and died leaves the same file as one that died first, beside another writer of the same line. The tests passed only because their lines differ,
  which the system cannot know. So this is a "cannot tell". The failed write was never accepted, so later calls rightly go on. The content must still be exact,
  a file that does not append may give no error, and the status must not be 0 exactly when a write failed. `AFileOutlivesItsHomeAndThenItsHeir` lacked that last
  check and any bound on the failures; it now has both.
- **The two unit tests of the search in a tail** tested functions that are gone. Their successor covers the one that is left.
- **`test_pipes.py`:** it wanted a reader killed for its dead writer's own bytes, against the contract. It now has a living writer, and wants exactly 137, where
  "ended 1" was a prefix of that. The end of file is checked by `dead-writers-lines-end-in-an-end-of-file`. As strict.
- **`behind_test.cc`:** two tests slow one more node, so that the gateway still holds its lines. Their assertions are the same. As strict.
- **`moves_test.cc`:** one script runs five times, and wants the same output each time. As strict.
- **`lines-before-a-childs-message-are-safe`** passed without its fix. Its producer is now a real program, and it fails without it.

## What was tried

- **Broke, and was mended:** a retry beside another user of its files ([streams-51](../bugs/streams-51.md)), a slow reader after SIGTERM
  ([streams-52](../bugs/streams-52.md)), and a node's death during a move with a stalled file ([streams-53](../bugs/streams-53.md)).
- **Held:** 48 everyday commands on a stdin that is a file, through the client and from another node, against dash. Only `sendfile`, and `mmap` and `flock` on the
  client's file, differ, and each gives an error. Sixty writers of 8 MiB to a stalled file hurt no node, and SIGKILL ended them, but the file's home held 500 MB
  for them, which only the writers' node is charged for.
- **Held too:** a pipe's writer that is seen through a far file, a signal, a program that it executes or a second pipe, before its node dies; and a retry whose
  attempt reads through several children, from a file or from the client's stdin.
- **By reading:** `vp run --retry` cuts its stdout back only if its size and offset are what the client's own writes made them, so it takes nobody else's bytes.
  Each notice of a real program that is called harmless either explains a failed call or status, or names something that the program cannot see.

## The keepers of real programs' logs

- **Tests that were changed:** the file server of the cases can stage a slow flush and a missed name, and the simulated disk can cache sizes. Both are off unless asked for, so older tests are as strict.
- **Broke, and was mended:** locks, offsets and attributes of a log's proxy ([streams-80](../bugs/streams-80.md)), a name that the keeper misses ([streams-81](../bugs/streams-81.md)) and `fdopen` ([streams-82](../bugs/streams-82.md)).
- **Broke, and is open:** two jobs on one log ([streams-83](../bugs/streams-83.md)).
- **Held,** away from the keeper: appends by bash, `cat`, `tee`, `dd`, awk, perl, Python's logging and `posix_spawn`; a read of the same opening; `cat log >>log`; and `flock 9` of an inherited log.
  `/proc/self/fd` shows the proxy as a pipe. A program with no descriptor to spare fails its job aloud.
- **Held too:** bash, `vsh` and Python threads that append, lock and fork under a timer's signals, while the log is rotated and they are moved. No line was lost; only a record lock on top of an `flock` was sometimes refused aloud.
