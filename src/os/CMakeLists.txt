vproc_library(os)
