vproc_library(procview USES vproc_agent vproc_node Threads::Threads)
