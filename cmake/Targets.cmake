# vproc_library(NAME USES targets...): every .cc below this folder, except main.cc, as vproc_NAME.
function(vproc_library name)
  cmake_parse_arguments(arg "" "" "USES" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(vproc_${name} STATIC ${sources})
  target_include_directories(vproc_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(vproc_${name} PUBLIC ${arg_USES})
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
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE ${arg_USES} GTest::gtest_main)
  add_test(NAME ${name} COMMAND ${name}_test)
endfunction()
