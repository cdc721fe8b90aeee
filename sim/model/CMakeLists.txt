vproc_library(sim_model USES vproc_sim vproc_jobs)
