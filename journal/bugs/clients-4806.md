# clients-4806: a need cannot open a memfd as /dev/fd/N

Found by an independent test of the fixes to the clients. **Open.**

In a job with `--retry`, a `need -o` gets ENOENT when it opens an inherited memfd as `/dev/fd/N`, and EACCES when it executes a removed file that way.

**Cause.** `find_side_files` (`src/shell/deed.cc:279`) has such a file counted, so the program gets a proxy. The home cannot open a memfd anew (`src/streams/home/new_openings.cc:52`), and `execve` meets the proxy.

**Test.** `need-can-open-a-scene-in-memory-by-its-descriptor`.
