# streams-601: a drain waited for a stopped client in the middle of a long read or write

**Found by** reading, and then staged.

**Cause.** A read of over 256 KiB, or a write of over 8 MiB, is several requests to the client. Only the call's handler knew how far it had got, so it could not be set aside for a move.
By reading, a long `pwrite` was set aside, but returned a short count and left its request for the program's next call.

**Mended.** The range that a read has claimed, and the count of a `pwrite`, travel with the thread. The pieces ahead of a write are sent again from the first, and its last request is repeated under its old name.

**Test.** `drain-passes-a-program-in-a-long-transfer-with-its-stopped-client`.
