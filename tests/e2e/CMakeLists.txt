# Each test_*.py here is one test, with clusters of its own. harness.py says how to run one by hand.
file(GLOB scripts CONFIGURE_DEPENDS test_*.py)
foreach(script IN LISTS scripts)
  cmake_path(GET script STEM module)
  string(REPLACE "test_" "e2e_" name ${module})
  add_test(NAME ${name} COMMAND python3 -B -m unittest -v ${module}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES ENVIRONMENT VP=$<TARGET_FILE:vp> TIMEOUT 600)
endforeach()
