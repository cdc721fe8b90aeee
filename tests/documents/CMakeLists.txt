add_test(NAME documents COMMAND ${PYTHON} -B ${PROJECT_SOURCE_DIR}/tools/check-links ${PROJECT_SOURCE_DIR})
