vproc_library(room USES vproc_core vproc_stored)
