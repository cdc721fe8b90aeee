vproc_test(room USES vproc_sim_farm)
