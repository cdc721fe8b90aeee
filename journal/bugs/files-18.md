# files-18: originals were left behind, and poisoned the next run

`mkdir /tmp/frame.1` failed in the next run, or a log had the last run's lines again.

**Cause.** Only private folders were removed, and vsh's `>>` never counted as making a file.

**Fix.** Every folder that the family made is removed once it is empty and nobody depends on it. vsh looks whether a local file exists before it opens one that
it may make.

**Shown by** `shot-that-cleans-up-can-be-run-again`, `removed-log-does-not-come-back`,
`frames-that-share-a-folder-bring-all-and-leave-nothing`.

**Cost.** One more `stat` for each such redirection.
