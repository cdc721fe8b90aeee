vproc_library(balance USES vproc_core vproc_membership vproc_room)
