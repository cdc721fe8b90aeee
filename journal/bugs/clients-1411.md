# clients-1411: a `need -o` that polls its stdin, as ffmpeg does, fails under the Python client

**Found by** an independent test of the mends to the clients.

**Cause.** The mend of [night-1302](night-1302.md). That client always gives a pipe, which is withheld though it is empty.

**Fix.** With no input, the client gives `vp` `/dev/null`. An empty pipe from a shell is [night-1308](night-1308.md).

**Test.** `frame-that-looks-for-a-key-runs-from-python`.
