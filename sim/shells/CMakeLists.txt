vproc_library(sim_shells USES vproc_sim vproc_shell)
