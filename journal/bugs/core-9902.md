# core-9902: the next signal interrupts a handler that calls `dprintf` on a pipe

Found while [core-9901](core-9901.md) was mended: its case still failed, though the handler's wait was no longer counted.

The handlers began in order, but the later one's line came first. No fault is needed.

**Cause.** glibc's `dprintf` calls `lseek`, which fails on a pipe. `Thread::may_have_news` took any failed call for a possible effect of the waiting signal, and so ended the handler's turn before its write.

**Fix.** `ESPIPE` is no news.

**Test.** `signals-keep-their-order-while-a-broken-link-holds-a-handler`, and its control.
