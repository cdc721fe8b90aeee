# files-1002: a frame missed its own writes to a far file

Found by an independent test of the shared files of 0.3.0.

A frame wrote through a proxy, and read the same file through a descriptor of its own. It found the old end.

**Cause.** As in [files-1001](files-1001.md), the other way round: nothing refreshed this machine's cache after the write.

**Fix.** [The table of news](../news-table.md): a call that changes a far file refreshes afterwards, if the caller or its circle has that file open or mapped.

**Test.** `frame-reads-what-it-has-just-written-to-a-far-file`.
