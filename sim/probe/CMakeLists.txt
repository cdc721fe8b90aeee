vproc_library(sim_probe USES vproc_sim_model)
