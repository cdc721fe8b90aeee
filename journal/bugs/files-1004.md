# files-1004: sendfile into a pipe flushed nothing

Found by an independent test of the shared files of 0.3.0.

A stage wrote a shared file, and told the next stage so with `sendfile`. That read the old bytes.

**Cause.** `sends_news` listed `write`, `writev` and `pwritev2`. It lacked `sendfile`, `splice`, `tee`, `vmsplice` and `io_submit`.

**Fix.** [The table of news](../news-table.md).

**Tests.** `changes-are-seen-after-sendfile-into-a-pipe`, and `NewsTable` in `tests/agent`.
