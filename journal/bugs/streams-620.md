# streams-620: a client took a busy keeper's log for another file

**How it showed.** Under load, `clients-file-is-appended-to-by-busy-frames` lost lines. This cause was found by reading, and staged. That case went on failing, because of [streams-621](streams-621.md).

**Cause.** A client knows its own file among the kept logs by inode, size and last change. The keeper's size counted lines that a real program had written and its machine had not yet sent to the server. So the sizes differed, and the client appended by itself beside the keeper.

**Mended.** The keeper's machine flushes the log after it has taken its status, and before it gives that out. So does a home that refers an append to the client.
To ignore a larger size was rejected: two files with one inode number that are written in one tick would then count as one, and output would go to the wrong file.

**Test.** `client-knows-a-log-whose-keeper-has-unsent-lines` stages it, for a log that the program opened and for one that it inherited.

**Cost.** One flush, and only where a client's file has the inode of a kept log.
