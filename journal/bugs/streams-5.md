# streams-5: output to a descriptor that was passed on, or opened through /proc, vanished

Also programs-4. A program that began with only real descriptors has no traps on its writes. If it came by a proxy later, its bytes stayed in the proxy's own
pipe.

The agent now watches each proxy, and sends on what appears there, a page at a time; it also looks before a trapped write and before each exit. The job does not
end until those bytes are written, and fails if they cannot be. A proxy is shown as full with a whole page, which cannot mix with them.

Tests: the cases `stdout-passed-to-the-jobs-own-server-works`, `output-opened-through-proc-arrives`, `line-written-to-a-scripts-stdout-through-proc-arrives` and
`much-output-through-proc-arrives-whole`. Cost: one more system call in the agent for each trapped write.

**Still open.** Such a program cannot read from a proxy: it waits for ever. If the proxy is open for both reading and writing, its bytes are sent on only at a
write or an exit, so more than 8 KiB block it.
The case `stdin-passed-to-the-jobs-own-server-can-be-read` shows the first.

A user sees: a server that was started with all of its streams redirected to files hangs if another program of the job passes it the job's stdin, or a pipe from another node, to read.
