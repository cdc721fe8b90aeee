vproc_library(likeness USES vproc_room vproc_ties vproc_mounts vproc_stored libxxhash.a)
