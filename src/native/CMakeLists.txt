vproc_library(native USES vproc_node vproc_streams vproc_files absl::cleanup absl::strings seccomp xxhash)
