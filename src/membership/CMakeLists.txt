vproc_library(membership USES vproc_link vproc_stored)
