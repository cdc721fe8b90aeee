vproc_library(mounts USES vproc_base)
