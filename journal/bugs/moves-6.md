# moves-6: an `O_TMPFILE` file could not be given its name after a move

`linkat` gave `EXDEV`. On a shared path a write-only one had become a stream. In a local place the agent had made the new one in its own mount namespace, which is not the job's.

**Found by** an independent review of version 0.2.0 (f0d7619).

The agent now has the root of the job's namespace, and makes the file there. If it cannot be made in the same folder the move is refused, and one that cannot go along is no longer made a stream, unless it is a standard stream.

Tests: `unnamed-file-can-be-published-after-a-move` and `unnamed-local-file-can-be-published-after-a-move`. A program that writes such a file on a file server stays where it is.
