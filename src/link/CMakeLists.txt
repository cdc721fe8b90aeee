vproc_library(link USES vproc_base)
