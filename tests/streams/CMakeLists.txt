vproc_test(streams USES vproc_sim_shells)
target_compile_definitions(streams_test PRIVATE SHOT_SCRIPT="${PROJECT_SOURCE_DIR}/bench/shot.sh")
add_test(NAME streams.unsettled COMMAND streams_test --gtest_filter=Failures.*:Recovery.*)
set_tests_properties(streams.unsettled PROPERTIES ENVIRONMENT "SEED=1000000;RUNS=20")
