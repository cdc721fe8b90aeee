# streams-585: large reads of a shared far file are mixed

Three frames on other nodes took pictures of 1 MiB from one input file, with one `read` each. Every picture had pieces of others in it, with status 0.

**Found by** an independent test of the clients.

**Cause.** A read of another node's file is made as requests of 64 KiB, and each moves the shared offset. It is the twin of [streams-19](streams-19.md).

**Open at 2262ee74.** Two ways were weighed, by reading, and neither was built.

- One long request, as for a write. But the home keeps each answer, and sends all the new ones to its deputies in one message. That memory is charged to nobody, and a few hundred readers would exceed the longest message.
- One seek that reserves the range, and then reads at offsets. But the home's account of who has used the file counts only reads, and `need --retry` relies on it to put a lost attempt's input back. At the file's end the seek must also be undone, which others would see.

The case is `large-reads-of-a-shared-far-file-are-whole`.

**Mended.** One call claims the range from the shared offset, bounded by the file's size and counted as a read, and reads at offsets fetch it. A client serves up to 256 KiB at once. A program that is in the midst of a longer read of a silent client's file cannot be moved until the client answers.
