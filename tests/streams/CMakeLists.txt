vproc_test(streams USES vproc_sim_shells)
target_compile_definitions(streams_test PRIVATE SHOT_SCRIPT="${PROJECT_SOURCE_DIR}/bench/shot.sh")
