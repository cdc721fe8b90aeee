vproc_library(daemon USES vproc_node)
