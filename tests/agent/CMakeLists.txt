vproc_test(agent USES vproc_files vproc_spawner)
