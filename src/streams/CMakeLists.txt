vproc_library(streams USES vproc_core)
