vproc_library(shell USES vproc_likeness vproc_room vproc_streams vproc_ties xxhash)
