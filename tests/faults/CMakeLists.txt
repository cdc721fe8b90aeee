vproc_program(witness SOURCES witness.c)
target_compile_definitions(witness PRIVATE _GNU_SOURCE)
# A sanitizer's terabytes of shadow memory take many seconds to search at each move.
target_compile_options(witness PRIVATE -fno-sanitize=all)
target_link_options(witness PRIVATE -fno-sanitize=all)

add_library(false_clock MODULE ../cases/lib/false_clock.c)
target_compile_definitions(false_clock PRIVATE _GNU_SOURCE)
target_compile_options(false_clock PRIVATE -fno-sanitize=all -fno-profile-arcs)  # Their runtimes read the clock.
set_target_properties(false_clock PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

add_test(NAME faults_short COMMAND ${PYTHON} -B campaign.py run short --folder ${CMAKE_CURRENT_BINARY_DIR}/short
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(faults_short PROPERTIES ENVIRONMENT VP=$<TARGET_FILE:vp> PROCESSORS 4 TIMEOUT 900 LABELS faults)

add_test(NAME faults_on_rig COMMAND ${PYTHON} -B on_rig.py short --folder ${CMAKE_CURRENT_BINARY_DIR}/on_rig
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(faults_on_rig PROPERTIES ENVIRONMENT VP=$<TARGET_FILE:vp> PROCESSORS 8 TIMEOUT 900 LABELS faults SKIP_RETURN_CODE 77)

add_test(NAME faults_autoscale COMMAND ${PYTHON} -B autoscale.py --machines 6 --waves 2 WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(faults_autoscale PROPERTIES ENVIRONMENT VP=$<TARGET_FILE:vp> PROCESSORS 4 TIMEOUT 900 LABELS faults SKIP_RETURN_CODE 77)

vproc_script_tests(faults)
