vproc_test(streams USES vproc_sim_shells vproc_files)
add_test(NAME vsh COMMAND ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/test_vsh.py $<TARGET_FILE:vsh>)
