vproc_library(spawner USES vproc_agent)
