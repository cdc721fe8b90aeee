vproc_library(shell USES vproc_frames vproc_likeness vproc_room vproc_streams vproc_ties libxxhash.a)
