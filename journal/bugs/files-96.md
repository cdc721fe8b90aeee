# files-96: appends bypass the keeper once a program has locked its log

A record lock on a log's proxy puts a real descriptor in its place ([streams-80](streams-80.md)). That stays after the lock has gone, so later appends are made with this machine's idea of the file's size.
By reading, the same holds for a log that is opened while the program has a record lock on it, and for a shared opening that gets `O_APPEND` late ([files-95](files-95.md)).

**Still open.** No fix was built. The proxy could be put back at the last unlock. But a lock also ends at the close of any descriptor of the file, and the real descriptor may have been copied or inherited meanwhile.
To change only one of an opening's descriptors loses lines, as files-95 showed. The case is `frame-appends-to-a-log-that-it-once-locked`.

A user sees: a program that has once taken a record lock on a log on NFS, and later appends to it without the lock, can overwrite lines from another machine, with status 0.
