# clients-1302: a script's removed file lost its name once it had grown

`exec 3>f; rm f`, and then 2 MB were written.

**Found by** an independent test of the mends to the history and to removed files.

**Cause.** The first mend of [files-1010](files-1010.md) had the job asked about such a file, and only real programs answer.

**Fix.** That mend was taken out.

**Test.** `scripts-removed-temporary-file-lasts-after-it-has-grown`.
