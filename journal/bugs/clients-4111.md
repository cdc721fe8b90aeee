# clients-4111: a script's own reads count against its needs

Found by an independent test of the clients.

In `vsh`, `while read f <&3; do need --retry 2 --on fail render $f & done 3<frames` tries no failed frame again, though none has read the list. In bash and dash it does.

**Cause.** For an attempt that was not lost, `bytes_to_undo` takes `by_all` for its use. That includes what the script itself has read since, so the file counts as shared with the attempt.

**Fix.** Nothing is inferred from totals now. An attempt tells its need before it takes anything from an inherited input, by [the rules for descriptors](../frames.md#descriptors).

**Test.** `failed-need-that-never-read-a-list-on-descriptor-3-is-tried-again`.
