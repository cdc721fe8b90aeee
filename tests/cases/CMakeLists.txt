# The Makefile gives the cases themselves to `run`, by their tiers.
add_test(NAME known_issues COMMAND ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/open_bugs.py)
add_test(NAME case_runner COMMAND ${PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/test_run.py)
