# Each folder uses only those before it.
foreach(folder cluster shells model probe trial scenario)
  add_subdirectory(${folder})
endforeach()
vproc_program(vpsim SOURCES main.cc USES vproc_sim_scenario)
