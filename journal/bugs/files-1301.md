# files-1301: removing an old file in `local_places` tied a job to that machine

Found by an independent test of the mends to shared files. After `rm -f /ssd/stale`, a script's needs could run on no other machine.

**Cause.** The mend of [known-11](known-11.md) tied the remover to the folder, which never goes away.

**Fix.** That mend was taken out.

**Cost.** known-11 is open again.

**Test.** `shot-that-clears-an-old-local-file-still-uses-the-farm`.
