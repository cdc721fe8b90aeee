# files-18: originals were left behind, and poisoned the next run

`mkdir /tmp/frame.1` failed in the next run, or a log had the last run's lines again.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** Only private folders were removed, and vsh's `>>` never counted as making a file.

**Fix.** Every folder that the family made is removed once it is empty and nobody depends on it. vsh first tries `O_EXCL` for a local file that it may make.

**Shown by** `shot-that-cleans-up-can-be-run-again`, `removed-log-does-not-come-back`,
`frames-that-share-a-folder-bring-all-and-leave-nothing`.

**Cost.** One more call for each such redirection to a file that exists. A `stat` before every one came first, and doubled the time to make 10,000 files.

**A folder that frames shared** by `mkdir -p` at first sometimes stayed, empty. By reading, only its maker tried to remove it, or a sibling that was told to in
time; and a frame stopped counting as its user before its own files had gone. Now each node remembers the folders that the job made there, any frame that used one
tries to remove it, and a frame that finds it in use tries again once its own files have gone. A second turn alone had been tried, and did not cure it.
