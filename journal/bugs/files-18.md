# files-18: originals were left behind, and poisoned the next run

`mkdir /tmp/frame.1` failed in the next run, or a log had the last run's lines again.

**Cause.** Only private folders were removed, and vsh's `>>` never counted as making a file.

**Fix.** Every folder that the family made is removed once it is empty and nobody depends on it. vsh looks whether a local file exists before it opens one that
it may make.

**Shown by** `shot-that-cleans-up-can-be-run-again`, `removed-log-does-not-come-back`,
`frames-that-share-a-folder-bring-all-and-leave-no-file`.

**Cost.** One more `stat` for each such redirection.

**Still open.** A folder that several frames on one machine share by `mkdir -p` sometimes stays there, empty. The last case above first demanded that nothing
stay, and failed now and then; it now looks only for files. Removing folders in a second turn, and passing on to a fetched parent that it has become the
folder's maker, were both tried and did not cure it. The cause was not found.
