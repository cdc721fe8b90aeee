# clients-6118: a resumed frame takes a skipped frame's line of a shared list

Found by an independent test of the clients.

If each `need -o` reads its line of a list that the script opened with `exec 3<`, a frame that runs after skipped ones takes the first one's line, and the job gives 0.

**Cause.** `find_side_files` (`src/shell/deed.cc`) watches a file that is open only for reading only if it has no name. So a need that has moved a shared offset gets a receipt. On stdin that read is refused.

**Fix.** Any input that the need has inherited is watched, and one that has been read means no receipt.

**Test.** `resumed-frame-takes-its-own-line-of-a-shared-list`.
