# vproc_library(NAME USES targets...): every .cc below this folder, except main.cc, as vproc_NAME.
function(vproc_library name)
  cmake_parse_arguments(arg "" "" "USES" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  vproc_group(sources)
  add_library(vproc_${name} STATIC ${sources})
  target_include_directories(vproc_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(vproc_${name} PUBLIC hardening ${arg_USES})
endfunction()

# vproc_program(NAME SOURCES files... USES targets...): build/bin/NAME.
function(vproc_program name)
  cmake_parse_arguments(arg "" "" "SOURCES;USES" ${ARGN})
  add_executable(${name} ${arg_SOURCES})
  target_link_libraries(${name} PRIVATE ${arg_USES})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
endfunction()

# vproc_test(NAME USES targets...): every *_test.cc in this folder, as one GoogleTest program.
function(vproc_test name)
  cmake_parse_arguments(arg "" "" "USES" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
  vproc_group(sources)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_test PRIVATE ${arg_USES} GTest::gtest_main)
  add_test(NAME ${name} COMMAND ${name}_test --gtest_brief=1)
  set_tests_properties(${name} PROPERTIES LABELS unit)
endfunction()

# vproc_script_tests(PREFIX): each test_NAME.py in this folder, as the test PREFIX_NAME. They start real clusters
# and hold them to the promised 10 s, so each books enough cores that other tests cannot starve its daemons.
function(vproc_script_tests prefix)
  file(GLOB scripts CONFIGURE_DEPENDS test_*.py)
  foreach(script IN LISTS scripts)
    cmake_path(GET script STEM module)
    string(REPLACE "test_" "${prefix}_" name ${module})
    # A file that hangs is aborted just before its limit, so that Python says where.
    add_test(NAME ${name} COMMAND timeout --foreground --signal ABRT 890 ${PYTHON} -B -X faulthandler -m unittest -v ${module}
             WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
    set_tests_properties(${name} PROPERTIES ENVIRONMENT VP=$<TARGET_FILE:vp> PROCESSORS 4 TIMEOUT 900 LABELS faults)
  endforeach()
endfunction()

# vproc_fuzzer(NAME SOURCES files... USES targets... OPTIONS flags...): build/fuzz/bin/fuzz-NAME, and a short run
# of it as a test. Only the tree that make/fuzz.mk configures has libFuzzer.
add_custom_target(fuzzers)
function(vproc_fuzzer name)
  cmake_parse_arguments(arg "" "" "SOURCES;USES;OPTIONS" ${ARGN})
  if(VPROC_SANITIZE MATCHES fuzzer)
    vproc_program(fuzz-${name} SOURCES ${arg_SOURCES} USES ${arg_USES} -fsanitize=fuzzer)
    add_dependencies(fuzzers fuzz-${name})
    add_test(NAME fuzz.${name} COMMAND fuzz-${name} -seed=1 -runs=3000 ${arg_OPTIONS})
  endif()
endfunction()
