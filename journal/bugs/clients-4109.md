# clients-4109: a need that never read its stdin is not tried again

Found by an independent test of the clients.

In bash, `while read f; do need --retry 2 --on fail render $f & done <frames` tries no failed frame again, and lets none be requeued, though none has read the list.

**Cause.** The loop has moved the offset that the attempt shares. `bytes_to_undo` then refuses a stdin of which the attempt has used nothing, unless the attempt was lost with its node. By reading, eviction and parking ask the same question.

**Fix.** A file on stdin is opened anew for the need, so the loop's reads do not concern it.

**Test.** `failed-need-that-never-read-its-loops-list-is-tried-again`, `need-that-never-read-its-loops-list-can-be-requeued`.
