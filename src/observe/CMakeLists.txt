vproc_library(observe USES vproc_core)
