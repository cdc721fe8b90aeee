# The file server's client, for the rig of separate machines in tests/e2e/rig.py.
pkg_check_modules(FUSE REQUIRED IMPORTED_TARGET fuse3)
vproc_program(nfs-like SOURCES nfs_like.cc USES PkgConfig::FUSE)
