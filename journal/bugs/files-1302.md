# files-1302: frames that each cleared an old local file failed their job

Found by an independent test of the mends to shared files.

**Cause.** The mend of [known-11](known-11.md) fetched the script to the first frame's machine and tied it there, so it could not go to the second's.

**Fix.** That mend was taken out, and known-11 is open again.

**Test.** `frames-may-each-clear-an-old-file-from-their-own-disk`.
