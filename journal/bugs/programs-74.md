# programs-74: /dev/stdout of another node's file shared its offset

The path led to the file's proxy, and so to the same opening at its home.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

An open for writing now opens the file anew, as one for reading does (streams-23): by its own path, or else by going to its home. On a farm of several machines the home first stores what it has been given, and appends go to the log's keeper. So `>/dev/stderr` now empties a redirected log, as on Linux.

Test: `program-opens-dev-stdout-of-a-far-file-anew`. It costs a trap for each open for writing, in a program that has a far file open for writing.

**Open at 2262ee74.** A program that can neither find the file by its path nor move still gets the proxy. To fail the call would end frames that lose nothing today. `unmovable-program-opens-dev-stdout-of-a-deleted-far-file-anew` shows it.
The client's stdin has no home to go to, so any program gets its proxy where the path does not lead to the file: `dev-stdin-of-the-clients-local-file-is-opened-anew-on-another-machine`.

**Mended.** The file's home opens it anew, be that a node or the client. A program with a seccomp filter of its own, or one that asks for more access than the old opening has, is **refused aloud** if it can neither find the file nor go to it.

**Open.** A program that cannot move is refused `/dev/stdout` with more access than its descriptor has, if that is another node's deleted file.
The case `unmovable-program-opens-dev-stdout-of-a-deleted-far-file-to-read-and-write` asks for the right result, and is expected to fail.
