find_package(CLI11 REQUIRED)
vproc_program(farm-day SOURCES day/main.cc day/day.cc USES vproc_sim_farm CLI11::CLI11)
add_test(NAME night_judge COMMAND ${PYTHON} -B -m unittest nights.test_judge WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
