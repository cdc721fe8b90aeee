vproc_library(files USES vproc_agent vproc_streams Threads::Threads)
