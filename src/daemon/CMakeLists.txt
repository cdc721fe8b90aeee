vproc_library(daemon USES vproc_node vproc_client)
