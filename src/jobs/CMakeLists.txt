vproc_library(jobs USES vproc_core vproc_frames vproc_membership vproc_room vproc_streams libmd.a)
