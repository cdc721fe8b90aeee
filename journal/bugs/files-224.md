# files-224: a link from a shared folder into /tmp was not seen in a pattern

With `scenes` a link to the artist's `/tmp/scenes`, `echo scenes/*` in a background loop matched nothing, with status 0.

**Found by** an independent test of the differences from Linux that the documents admitted.

**Cause.** `vsh` followed links before it opened or tested a name, but not before it listed a folder.

**Fix.** A pattern's folders are followed too.

**Test.** `pattern-finds-older-files-through-a-link`.

**Cost.** On a farm, each folder that a pattern names takes one more file call.

[files-233](files-233.md) has the same for arguments.
