# night-2506: a `need -o` that read its stdin could hang

`vp run` had a pipe that was open and silent, as under ssh.

**Found by** an independent test of the mends to retries.

**Cause.** The mend of [night-1308](night-1308.md) sent every call on that stdin to the client.

**Fix.** Only a read goes there, and it does not wait.

**Test.** `frame-that-reads-its-withheld-stdin-does-not-hang`.
