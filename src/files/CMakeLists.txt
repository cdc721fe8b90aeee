vproc_library(files USES vproc_agent vproc_mounts vproc_streams Threads::Threads)
