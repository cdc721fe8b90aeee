# files-1001: a frame's own write and its inherited append overwrote each other

Found by an independent test of the shared files of 0.3.0.

A frame wrote a line through its own descriptor, and appended another through one that it had inherited. The second was lost.

**Cause.** A call on a proxy is made by another machine's kernel, which knows nothing of what waits in this machine's cache. Such a call counted as no news.

**Fix.** [The table of news](../news-table.md): a call on a far file flushes first, if the caller or its circle has that same file open or mapped.

**Test.** `frames-append-follows-its-own-earlier-write`.
