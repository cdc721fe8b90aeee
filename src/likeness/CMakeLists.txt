vproc_library(likeness USES vproc_room vproc_streams)
