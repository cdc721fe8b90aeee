vproc_library(sim_farm USES vproc_sim_shells)
