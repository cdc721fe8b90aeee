vproc_test(streams USES vproc_sim_shells vproc_files)
