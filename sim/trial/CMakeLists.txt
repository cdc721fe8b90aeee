vproc_library(sim_trial USES vproc_sim_probe)
