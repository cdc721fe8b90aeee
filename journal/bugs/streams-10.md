# streams-10: a program blocked in `write` got SIGSEGV from stop and continue

When the kernel had wound a write back and the thread was stopped again before it ran, the call's number in `rax` was taken for a count of bytes. The thread was wound back a second time, into the middle of an instruction.

**Found by** an independent review of version 0.2.0 (f0d7619).

`calls/interrupted.cc` now recognises that state, for every call that it resumes. Test: `blocked-writer-survives-stop-and-continue`. It costs nothing.
