# known-26: where root is squashed, `nobody` can destroy the history

**Open.** If the file server squashes root, the user `nobody` can destroy the history.
The case `nobody-cannot-destroy-the-history` asks for the right result, and is expected to fail.

**Found by** the authors, who recorded it in SECURITY.md.

**Cause.** The server gives the daemon's files to `nobody`. Seals ([room-705](room-705.md)) show the damage, but nothing keeps another copy. The case imitates such a server with `chown`.
