vproc_library(spawner USES vproc_agent vproc_mounts vproc_ties)
