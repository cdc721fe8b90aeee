# streams-5: output to a descriptor that was passed on, or opened through /proc, vanished

Also programs-4. A program that began with only real descriptors has no traps on its writes. If it came by a proxy later, its bytes stayed in the proxy's own
pipe.

**Found by** an independent review of version 0.2.0 (f0d7619).

The agent now watches each proxy, and sends on what appears there, a page at a time; it also looks before a trapped write and before each exit. The job does not
end until those bytes are written, and fails if they cannot be. A proxy is shown as full with a whole page, which cannot mix with them.

Tests: the cases `stdout-passed-to-the-jobs-own-server-works`, `output-opened-through-proc-arrives`, `line-written-to-a-scripts-stdout-through-proc-arrives` and
`much-output-through-proc-arrives-whole`. Cost: one more system call in the agent for each trapped write.

Such a program could still not read from a proxy that it was passed, and waited for ever. Every `recvmsg` is trapped, so one that brings a proxy now adds the filter that traps all reads and writes.
The case is `stdin-passed-to-the-jobs-own-server-can-be-read`.

Nor could one that opened another's proxy through `/proc`, since its opens are not trapped. But the agent serves that `/proc`. It now holds back the text of a link to another's pipe or terminal until its loop has
interrupted the thread that is following it. Before its next call, that thread adds a filter for every proxy that it holds. The case is `stdin-opened-through-proc-can-be-read`.
