vproc_library(native USES vproc_agent vproc_node vproc_streams vproc_ties vproc_files vproc_procview libxxhash.a)
