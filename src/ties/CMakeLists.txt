vproc_library(ties USES vproc_streams vproc_mounts)
