vproc_library(shell USES vproc_streams vproc_ties xxhash)
