# streams-15: a loan cut reads short, in the middle of a file and of a small write to a pipe

`dd bs=1000` copied too few bytes of a far file, and a reader that took each record of a far pipe with one read got parts of them. A read was answered with
whatever was left of a loan. Besides, nothing on the way knew where a write had ended, so bytes were cut anywhere when they were taken ahead, fed to a conduit
or poured into a kernel pipe.

**Found by** an independent review of version 0.2.0 (f0d7619).

A read that a loan cannot fill now ends the loan and asks the home. Bytes travel in *pieces*, each one write or several small ones (`streams/byte_queue.h`). A
conduit is swept a page at a time, since the kernel keeps a small write within one page. Whatever gives bytes to a reader ends where a piece ends, and shows it
at most 64 KiB at a time, as a pipe of Linux's does. Kernel pipes are no longer enlarged.

Tests: the cases `far-file-is-read-in-full-blocks`, `small-records-are-read-whole-from-a-far-pipe` and `records-stay-whole-wherever-their-writer-runs`. Cost:
bulk transfers through far pipes make more system calls and messages. A pipe that a program has itself enlarged may still be cut at 64 KiB.
