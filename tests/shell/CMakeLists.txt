add_library(shell_workbench STATIC workbench.cc)
target_link_libraries(shell_workbench PUBLIC vproc_sim_shells)
vproc_test(shell USES shell_workbench)

vproc_program(simulated-vsh SOURCES simulated_vsh.cc USES vproc_sim_shells)
set(compare ${CMAKE_CURRENT_SOURCE_DIR}/compare.py)
add_test(NAME shell_scripts COMMAND ${compare} $<TARGET_FILE:vsh>)
add_test(NAME shell_scripts_restored COMMAND ${compare} --restore $<TARGET_FILE:vsh>)
add_test(NAME shell_scripts_moved COMMAND ${compare} --managed-only $<TARGET_FILE:simulated-vsh> 1)
set_tests_properties(shell_scripts shell_scripts_restored shell_scripts_moved PROPERTIES PROCESSORS 8)

# make/fuzz.mk fills the folder with the cases.
vproc_fuzzer(scripts SOURCES script_fuzzer.cc USES shell_workbench OPTIONS -max_len=1024 ${PROJECT_BINARY_DIR}/scripts)
vproc_fuzzer(images SOURCES image_fuzzer.cc USES shell_workbench OPTIONS -max_len=128)
