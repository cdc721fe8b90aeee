# A model lists its own checks in comments:
#   // check: NAME -DFLAG...    the search must be complete, and find no error
#   // refute: NAME -DFLAG...   with a rule taken out, the search must find an error
# Those that begin with `long` are left to `make models-long`.
file(GLOB models CONFIGURE_DEPENDS *.pml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${models})
foreach(model IN LISTS models)
  cmake_path(GET model STEM stem)
  file(STRINGS ${model} lines REGEX "^// (check|refute): ")
  foreach(line IN LISTS lines)
    separate_arguments(flags UNIX_COMMAND "${line}")
    list(POP_FRONT flags slashes verb name)
    string(REPLACE "check:" "pass" expected ${verb})
    string(REPLACE "refute:" "fail" expected ${expected})
    add_test(NAME model.${stem}.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check ${expected} ${model} ${flags})
  endforeach()
endforeach()

add_test(NAME model.write_behind COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/write_behind.py)
add_test(NAME model.receipts COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/receipts.py)
