vproc_test(room USES vproc_sim_farm)

add_test(NAME room_day COMMAND ${PYTHON} -B -m unittest -v test_day WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(room_day PROPERTIES ENVIRONMENT DAY=$<TARGET_FILE:farm-day>)
