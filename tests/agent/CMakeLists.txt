vproc_test(agent USES vproc_files vproc_native vproc_shell vproc_spawner)
