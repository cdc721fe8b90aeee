vproc_library(os USES vproc_base vproc_mounts)
