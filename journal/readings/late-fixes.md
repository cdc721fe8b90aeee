# A reading of the last fixes

Somebody who wrote none of them read the changes from b9dcce4 to d4e90fe, and ran nothing. No changed test was looser than before, though
`lines-before-a-childs-message-are-safe` no longer has a `vsh` as its producer. Two findings are mended: see [files-51](../bugs/files-51.md) and [files-56](../bugs/files-56.md).

A log with two keepers is [streams-70](../bugs/streams-70.md), and an orphan's output at a retry [streams-71](../bugs/streams-71.md). A million unwaited children are [core-17](../bugs/core-17.md), and a refused SIGSTOP [core-70](../bugs/core-70.md).

Somebody else read cad4ee4, which mends those first two findings, and found no fault in what it does. `is_unconfined` also refuses a process that has changed its user, so it covers the test that it
replaced. The commit left behind one comment about the merging that it took out, in `src/ties/looks.h`, which has gone since.
