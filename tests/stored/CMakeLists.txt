vproc_test(stored USES vproc_daemon)
set_tests_properties(stored PROPERTIES WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
