# programs-74: /dev/stdout of another node's file shared its offset

The path led to the file's proxy, and so to the same opening at its home.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

An open for writing now opens the file anew, as one for reading does (streams-23): by its own path, or else by going to its home. On a farm of several machines the home first stores what it has been given, and appends go to the log's keeper. So `>/dev/stderr` now empties a redirected log, as on Linux.

Test: `program-opens-dev-stdout-of-a-far-file-anew`. It costs a trap for each open for writing, in a program that has a far file open for writing.

**Still open.** A program that can neither find the file by its path nor move still gets the proxy. A path of over 87 bytes is not tried. To fail the call would end frames that lose nothing today. `unmovable-program-opens-dev-stdout-of-a-deleted-far-file-anew` shows it.

A user sees: A real program that cannot move, and opens `/dev/stdout` when that is another node's file that has been deleted or has a long path, gets the old offset and not a new one.
