vproc_library(native USES vproc_agent vproc_node vproc_streams vproc_files seccomp xxhash)
