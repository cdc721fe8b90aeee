vproc_library(obituary USES vproc_net vproc_os)
