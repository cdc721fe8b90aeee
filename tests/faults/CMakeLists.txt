vproc_program(witness SOURCES witness.c)
target_compile_definitions(witness PRIVATE _GNU_SOURCE)

add_test(NAME faults_short COMMAND ${PYTHON} -B campaign.py run short --folder ${CMAKE_CURRENT_BINARY_DIR}/short
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(faults_short PROPERTIES ENVIRONMENT VP=$<TARGET_FILE:vp> PROCESSORS 4 TIMEOUT 900)

vproc_script_tests(faults)
