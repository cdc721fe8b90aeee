# files-229: a name that a running child has made in /tmp is not seen on other machines

Frames that took turns by `mkdir /tmp/counter.lock` lost updates. `./server & until [ -e /tmp/server.ready ]; do sleep 0.1; done` never ends if the server is placed elsewhere.

**Found by** an independent test of the differences from Linux that the documents admitted.

**Cause.** A child's files are brought to its parent when it ends, and a miss asks only the process's home.

**An attempt,** which [a reading](../readings/locks-and-links.md) calls files-228, claimed a folder from the registrar, as `flock` does, if its name ended in `lock`. Other machines got `EEXIST` while it existed. The first case passed. But a work folder such as `/tmp/picture_lock` then both existed and did not,
so `os.makedirs` failed, and a lock that had been brought to a parent had no claim. We took it out again. `frames-make-sure-of-a-folder-whose-name-ends-in-lock` guards against it.

**Left open at first.** Every name that a job makes in a local place would have to be told to a registrar before the call returns, and whoever misses it would have to go to its machine, which frames under `need` cannot.
The cases are `frames-take-turns-by-mkdir-in-tmp` and `script-sees-the-ready-file-of-its-running-child`.

A user saw: a name that a running child has made in `/tmp` is not seen on other machines, so frames that take turns by `mkdir` there all get in, with status 0, and a script that polls for such a name waits for ever.

**Ended: mended.** [One `/tmp`](../one-tmp.md) leaves nothing to copy or to go home for. Its case passes.
