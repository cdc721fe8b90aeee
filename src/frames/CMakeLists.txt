vproc_library(frames USES vproc_mounts vproc_room vproc_streams libxxhash.a)
