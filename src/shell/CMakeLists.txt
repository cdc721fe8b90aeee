vproc_library(shell USES vproc_streams xxhash)
