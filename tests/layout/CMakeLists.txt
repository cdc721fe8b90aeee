add_test(NAME layout COMMAND ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/layouts.py check $<TARGET_FILE:vpd> $<TARGET_FILE:vp>)
