find_package(CLI11 REQUIRED)
vproc_program(farm-day SOURCES day/main.cc day/day.cc USES vproc_sim_farm CLI11::CLI11)
