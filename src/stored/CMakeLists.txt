vproc_library(stored USES vproc_base)
