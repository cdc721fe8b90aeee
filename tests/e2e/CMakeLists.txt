# Each test_*.py here is one test, with clusters of its own. harness.py says how to run one by hand.
vproc_script_tests(e2e)

# Two more builds of the daemon: one that speaks the same protocol, and one that speaks the next.
set(version_file ${PROJECT_SOURCE_DIR}/src/net/version.cc)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${version_file})
file(STRINGS ${version_file} definition REGEX "wire_version = ")
string(REGEX REPLACE ".* = ([0-9]+).*" "\\1" wire_version "${definition}")
vproc_program(vpd-compatible SOURCES other_build.cc USES vpd_main)
target_compile_definitions(vpd-compatible PRIVATE WIRE_VERSION=${wire_version})
vproc_program(vpd-incompatible SOURCES other_build.cc USES vpd_main)
target_compile_definitions(vpd-incompatible PRIVATE WIRE_VERSION=${wire_version}+1)
