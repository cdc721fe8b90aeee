vproc_library(agent USES vproc_os vproc_core Threads::Threads)
