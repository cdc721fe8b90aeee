# clients-1411: a `need -o` that polls its stdin, as ffmpeg does, fails under the Python client

**Found by** an independent test of the mends to the clients.

**Cause,** from reading. The mend of [night-1302](night-1302.md). That client always gives a pipe, which is withheld though it is empty.

**Open.** No fix has been tried. It is shown by `frame-that-looks-for-a-key-runs-from-python`.
