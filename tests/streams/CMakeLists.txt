vproc_test(streams USES vproc_sim_shells)
target_compile_definitions(streams_test PRIVATE SHOT_SCRIPT="${PROJECT_SOURCE_DIR}/bench/shot.sh")
add_test(NAME streams.unsettled COMMAND streams_test --gtest_filter=Failures.*:Recovery.*)
set_tests_properties(streams.unsettled PROPERTIES ENVIRONMENT "SEED=1000000;RUNS=20")
# Under this seed a reader's verdict releases the offer of its pipe.
add_test(NAME streams.offer_at_a_verdict COMMAND streams_test --gtest_filter=PipesBehind.BurstsUnderRandomFaults*)
set_tests_properties(streams.offer_at_a_verdict PROPERTIES ENVIRONMENT "SEED=1001630;RUNS=2")
