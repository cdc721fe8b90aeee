# Plants errors in a kept record, and starts no cluster. `make promises` runs the check itself.
add_test(NAME promises_selftest COMMAND ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/check --selftest)
set_tests_properties(promises_selftest PROPERTIES TIMEOUT 900)
