vproc_program(witness SOURCES witness.c)
target_compile_definitions(witness PRIVATE _GNU_SOURCE)

add_test(NAME faults_short COMMAND python3 -B campaign.py run short --folder ${CMAKE_CURRENT_BINARY_DIR}/short
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(faults_short PROPERTIES ENVIRONMENT VP=$<TARGET_FILE:vp> PROCESSORS 2 TIMEOUT 600)

file(GLOB scripts CONFIGURE_DEPENDS test_*.py)
foreach(script IN LISTS scripts)
  cmake_path(GET script STEM module)
  string(REPLACE "test_" "faults_" name ${module})
  add_test(NAME ${name} COMMAND python3 -B -m unittest -v ${module}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES ENVIRONMENT VP=$<TARGET_FILE:vp> PROCESSORS 2 TIMEOUT 600)
endforeach()
