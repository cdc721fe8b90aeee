# clients-4806: a need cannot open a memfd as /dev/fd/N

Found by an independent test of the fixes to the clients.

In a job with `--retry`, a `need -o` gets ENOENT when it opens an inherited memfd as `/dev/fd/N`, and EACCES when it executes a removed file that way.

**Cause.** `find_side_files` has such a file counted, so the program gets a proxy. The home cannot open a memfd anew, and `execve` meets the proxy.

**Fix.** A memfd, or a removed file that may be executed, gets no proxy. Its use then cannot be seen, so the need gets no receipt, and a notice says so.

**Cost.** A frame that only holds one is rendered again in a later attempt.

**Test.** `need-can-open-a-scene-in-memory-by-its-descriptor` and `need-that-executes-a-removed-program-is-not-skipped`.
