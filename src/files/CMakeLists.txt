vproc_library(files USES vproc_agent vproc_likeness vproc_mounts vproc_streams Threads::Threads libxxhash.a)
