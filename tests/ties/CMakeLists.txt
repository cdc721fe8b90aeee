vproc_test(ties USES vproc_sim_shells)
