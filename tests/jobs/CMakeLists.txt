vproc_test(jobs USES vproc_daemon vproc_sim_shells)
