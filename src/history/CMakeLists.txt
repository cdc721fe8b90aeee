vproc_library(history USES vproc_jobs vproc_room)
