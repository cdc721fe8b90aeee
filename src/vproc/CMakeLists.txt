vproc_library(core USES vproc_link xxhash)
