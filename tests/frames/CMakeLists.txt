vproc_test(frames USES vproc_sim_farm)
