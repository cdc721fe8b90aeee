# security-1: a user's file was run, or mapped, as another user

An attacker put a file with the size and time of a victim's program in another machine's `/tmp`. Placement ran it as the victim, and a move mapped it in place of a library. Size and time are for any owner to set.

**Found by** an independent review of version 0.2.0 (f0d7619).

A like file must now have the same owner and mode too, and what is checked is the file that the copy has executed or mapped, before any of it runs, and not its path. See [moves-1](moves-1.md). A local path in `LD_PRELOAD`, `LD_LIBRARY_PATH` or `LD_AUDIT` now ties a real program, and `vsh` goes home to start one, since the loader would take whatever the other machine has there.

`need /tmp/frame` had the same hole: it waited for room anywhere, and ran whatever that machine had. Its program now ties it, as its arguments do.

Tests: `another-users-file-is-never-run-however-a-program-is-started`, `another-users-file-is-never-run-in-place-of-a-program`, `another-users-library-is-never-mapped-by-a-move` and `another-users-library-is-never-preloaded-by-a-placement`.

A program that finds code in a local place by other means, such as its `RUNPATH`, reads a local file by a name of its own choosing, which [Machines](../../docs/machines.md) describes.
