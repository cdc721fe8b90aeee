vproc_test(streams USES vproc_sim_shells)
