# security-15: with many bound sockets, an exec killed the node, and any change of view stalled the cluster

2,000 names and 1.8 MB of arguments made a turn of 25 s. 60,000 names held up a view for 12 s more.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** Every name was sought in all the text. Every answer of the registrar had all announcements scanned.

**Fix.** An exec searches 4 MiB of text in all, and a name that there was no time for goes on tying. The unlisted announcements are counted, and each is charged
to its user.

**Shown by** `exec-after-binding-many-sockets-kills-no-node`, `many-bound-sockets-hold-up-no-other-job`.

**Cost.** The child of a program with over a thousand sockets may stay on its machine.
