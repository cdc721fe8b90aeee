vproc_library(shell USES vproc_streams absl::strings absl::str_format xxhash)
