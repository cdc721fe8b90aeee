vproc_library(client USES vproc_net vproc_jobs vproc_streams)
