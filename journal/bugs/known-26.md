# known-26: where root is squashed, `nobody` can destroy the history

**Open.** If the file server squashes root, the user `nobody` can destroy the history.
The case `nobody-cannot-destroy-the-history` asks for the right result, and is expected to fail.

**Found by** the authors, who recorded it in SECURITY.md.

**Cause.** The server gives the daemon's files to `nobody`. Seals ([room-705](room-705.md)) show the damage, but nothing keeps another copy. The case imitates such a server with `chown`.

**Done so far.** The writer works from descriptors of folders that it opened without following `nobody`'s links, so a link that is swapped in cannot lead it elsewhere. A case that raced for that never failed on the old code, and was not kept.

**To try.** Write as a user that is kept for the farm, which no server squashes. That needs such an ID on every machine, and a case that does not `chown` the files.
