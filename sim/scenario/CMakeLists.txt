vproc_library(sim_scenario USES vproc_sim_trial absl::strings)
