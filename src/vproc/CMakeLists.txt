vproc_library(core USES vproc_link libxxhash.a)
