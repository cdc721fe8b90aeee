# Each case is a test with cores of its own, since some load their cluster hard and others keep time.
# `make test` runs them after all other tests. Those that take many minutes are left to `make cases`.
file(GLOB cases CONFIGURE_DEPENDS */*.sh */*.c)
list(FILTER cases EXCLUDE REGEX "/cases/lib/[^/]*$")
foreach(case IN LISTS cases)
  file(STRINGS ${case} is_long REGEX "^# Time limit: ([3-9][0-9][0-9]|[0-9][0-9][0-9][0-9]+) s")
  if(NOT is_long)
    cmake_path(GET case STEM name)
    add_test(NAME case.${name} COMMAND ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/run --bin $<TARGET_FILE_DIR:vp> --known -v ${name})
    set_tests_properties(case.${name} PROPERTIES LABELS case PROCESSORS 3 PROCESSOR_AFFINITY TRUE SKIP_RETURN_CODE 77)
    file(STRINGS ${case} is_slow REGEX "^# Time limit: ")
    if(is_slow)
      set_tests_properties(case.${name} PROPERTIES COST 100)
    endif()
  endif()
endforeach()

add_test(NAME known_issues COMMAND ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/open_bugs.py)
add_test(NAME case_runner COMMAND ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/test_run.py)
