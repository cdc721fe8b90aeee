# Each program checks itself. Each test_*.py runs on clusters of its own.
file(GLOB programs CONFIGURE_DEPENDS programs/*.c)
foreach(source IN LISTS programs)
  cmake_path(GET source STEM name)
  add_executable(native_${name} ${source})
  target_compile_definitions(native_${name} PRIVATE _GNU_SOURCE)
  target_link_libraries(native_${name} PRIVATE Threads::Threads)
endforeach()

file(GLOB scripts CONFIGURE_DEPENDS test_*.py)
foreach(script IN LISTS scripts)
  cmake_path(GET script STEM module)
  string(REPLACE "test_" "native_" name ${module})
  add_test(NAME ${name} COMMAND python3 -B -m unittest -v ${module}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES ENVIRONMENT VP=$<TARGET_FILE:vp> PROCESSORS 2 TIMEOUT 600)
endforeach()
