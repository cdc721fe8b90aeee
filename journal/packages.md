# One build for Debian and Rocky

**The problem.** A trial as a studio found that not even `vp` started on Rocky 9: "GLIBC_2.36 not found". Nine symbols were too new by now: `arc4random` and `arc4random_buf`, six calls for mounts, and `_dl_find_object`.
`vpd` and `vsh` also needed Debian's own versions of spdlog, fmt and toml++.

| Option | Trouble | |
|---|---|---|
| A second build, against a sysroot of glibc 2.34 | Every library must be built for it too, and no test would run what is shipped | Reasoned only |
| Ship Debian's shared libraries beside the programs | They need its libstdc++ and glibc in turn | Reasoned only |
| Link glibc statically | Users and groups come from NSS, and the fence loads libnftables | Reasoned only |
| Link in all but glibc, libgcc and OpenSSL, and define the new functions | Security updates of the rest need a new package | Chosen |

Eight of the symbols are a system call each: `packaging/linked/glibc.cc`. The static libstdc++ calls `arc4random` too, so to change our own calls would not have been enough.
The ninth came from the static libgcc's unwinder. `vp` now loads the shared one, which [it had been spared](fixed-tail.md).

Debian has no archive of fmt, spdlog or toml++. Their header-only modes would have compiled them into every file of the daemon, so each has one file of its own, and no other file's flags changed.

**The test of glibc.** Debian's bash, Python and libgcc do not start on 2.34, so those come from conda-forge too. Its etcd, OpenSSL and coreutils do. The libraries are mounted over Debian's own, so the tarball's programs run unchanged.

**The test of the kernel** is a seccomp filter. The agent chooses its traps by `uname`, which only `UNAME26` can change.
