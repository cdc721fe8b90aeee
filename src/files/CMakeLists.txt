vproc_library(files USES vproc_streams Threads::Threads)
