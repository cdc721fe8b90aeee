# room-705: `nobody` can forge the history, and any user can take its name

A user who made `history` in `scratch` before the first need ran stopped the history. The user `nobody` could change it, if the server squashed root or that user had made the folder.
A link of that user's in it also made a daemon send a client any file of root's.

**Found by** reading.

**Cause.** Whatever `nobody` owned was taken for root's.

**Fix.** Lines are [sealed](../history.md#where-root-is-squashed). A link or special file of `nobody`'s is refused, and a client is sent only a file that anybody may read. The scribe renames a user's `history`.
A squashed root cannot, so there the folder is made with the farm's `/tmp`, at the first start. A name that was taken even before that is refused aloud, as `tmp` is.
The case is `nobody-cannot-forge-the-history-or-take-its-name`, and `ExposedAnnals` has each kind of change.
