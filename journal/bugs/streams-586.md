# streams-586: `/dev/stdin` of a file with a long path kept the shared offset

With `vp run shot <list`, a second open of `/dev/stdin` went on from where the first had got to, if the list's path had over 87 bytes. Input was skipped, with status 0.

**Found by** an independent test of the clients.

**Cause.** The file's own path was put below the program's stack, where there is little room. The client's file has no home to go to instead.

**Fix.** A longer path is put in memory that the program maps for that one call.

Test: `dev-stdin-of-the-clients-file-is-opened-anew`. It costs three more calls for such an open, and spares a move. A file that the program's machine does not see is left, in [programs-74](programs-74.md).
