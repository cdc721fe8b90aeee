cmake_minimum_required(VERSION 3.25)
project(vproc VERSION 0.4.0 LANGUAGES C CXX)

include(cmake/Toolchain.cmake)
include(cmake/Groups.cmake)
include(cmake/Targets.cmake)

# Each folder is one library, and names the folders it may use. docs/internals/architecture.md has the picture.
file(GLOB parts CONFIGURE_DEPENDS src/*/CMakeLists.txt sim/CMakeLists.txt models/CMakeLists.txt bench/CMakeLists.txt
     tests/*/CMakeLists.txt)
enable_testing()
foreach(part IN LISTS parts)
  cmake_path(GET part PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
add_subdirectory(packaging)
