# known-26: where root is squashed, `nobody` can destroy the history

**Cause.** The server gives a root daemon's files to `nobody`. Seals ([room-705](room-705.md)) showed the damage, but nothing kept another copy.

**Fix.** Daemons that are root write the history as user 65533, which Debian reserves and no server squashes. It needs no account on any machine.
A folder that this user cannot write or make is written as root, as before. So an earlier release's history goes on as it was, until the operator gives it to that user.

**Test.** `nobody-cannot-destroy-the-history` gave every file to `nobody`, which no writer could escape. It now gives it root's files, as a server does. The guest's `history` case has a real server.
