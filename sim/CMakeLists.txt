# Each folder uses only those before it.
foreach(folder cluster shells farm model probe trial scenario)
  add_subdirectory(${folder})
endforeach()
vproc_program(vpsim SOURCES main.cc free_lists.cc USES vproc_sim_scenario)

add_test(NAME sim.random COMMAND vpsim random --runs 10000)
add_test(NAME sim.job_control COMMAND vpsim random --job-control --runs 10000)
add_test(NAME sim.subreapers COMMAND vpsim random --subreapers --runs 2000 --from 1)
add_test(NAME sim.sick_node COMMAND vpsim random --sick-node --runs 200 --from 1)
add_test(NAME sim.churn COMMAND vpsim random --churn --runs 200 --from 1)
add_test(NAME sim.busy COMMAND vpsim random --runs 2000 --from 5000000000000000)
set_tests_properties(sim.random sim.busy sim.job_control sim.subreapers sim.sick_node sim.churn PROPERTIES RUN_SERIAL ON)  # They take every core.
foreach(file exits groups moves settling signals)
  add_test(NAME sim.${file} COMMAND vpsim scenarios ${CMAKE_CURRENT_SOURCE_DIR}/scenarios/${file}.txt --runs 100 --workers 1)
endforeach()
foreach(file costs large)  # An odd seed adds no fault.
  add_test(NAME sim.${file} COMMAND vpsim scenarios ${CMAKE_CURRENT_SOURCE_DIR}/scenarios/${file}.txt --runs 1 --from 1)
endforeach()
# Expected failures: see journal/bugs/core-963.md.
add_test(NAME sim.open.silent-gateways COMMAND vpsim scenarios ${CMAKE_CURRENT_SOURCE_DIR}/scenarios/open.txt silent-gateways --runs 10 --from 1 --workers 1)
set_tests_properties(sim.open.silent-gateways PROPERTIES PASS_REGULAR_EXPRESSION "FAILED seed [0-9]+: expected: shot on 32")
add_test(NAME sim.replay COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/replays-exactly $<TARGET_FILE:vpsim>)
add_test(NAME sim.plants_fit COMMAND ${PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/plants/run --check)
