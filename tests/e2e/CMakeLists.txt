# Each test_*.py here is one test, with clusters of its own. harness.py says how to run one by hand.
vproc_script_tests(e2e)

# Two more builds of the daemon: one that speaks the same protocol, and one that speaks the next.
set(version_file ${PROJECT_SOURCE_DIR}/src/net/version.cc)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${version_file})
file(STRINGS ${version_file} definition REGEX "wire_version = ")
string(REGEX REPLACE ".* = ([0-9]+).*" "\\1" wire_version "${definition}")
vproc_program(vpd-compatible SOURCES other_build.cc USES vpd_main)
target_compile_definitions(vpd-compatible PRIVATE WIRE_VERSION=${wire_version})
# In the second, each message about kept frames has another tag and one more member. Only those two files are compiled again.
set(messages_file ${PROJECT_SOURCE_DIR}/src/room/keeping.h)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${messages_file})
file(READ ${messages_file} messages)
string(REGEX REPLACE "(string_view name = \")([^\n]*(\n  [^\n]*)*)" "\\1Next\\2\n  std::uint64_t added = 1;" messages "${messages}")
file(CONFIGURE OUTPUT next/room/keeping.h CONTENT "${messages}" @ONLY)
vproc_program(vpd-incompatible SOURCES other_build.cc other_messages.cc USES vpd_main)
target_include_directories(vpd-incompatible BEFORE PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/next)
target_compile_definitions(vpd-incompatible PRIVATE WIRE_VERSION=${wire_version}+1)
