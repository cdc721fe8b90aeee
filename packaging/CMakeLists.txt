find_package(spdlog REQUIRED)
find_package(tomlplusplus REQUIRED)

add_library(linked OBJECT linked/fmt.cc linked/glibc.cc)
target_link_libraries(linked PUBLIC hardening fmt::fmt)
add_library(linked_in_daemon OBJECT linked/spdlog.cc linked/toml.cc)
target_link_libraries(linked_in_daemon PUBLIC hardening spdlog::spdlog tomlplusplus::tomlplusplus)
target_link_libraries(vpd PRIVATE linked_in_daemon)

# The same programs run on every system with glibc 2.34, libgcc and OpenSSL 3, so all else is linked in. That also
# saves whoever runs vp the wait for each library to be loaded and unmapped: journal/fixed-tail.md.
# Debian's static libgcc needs glibc 2.35.
foreach(program vp vpd vsh)
  target_link_libraries(${program} PRIVATE linked)
  if(NOT VPROC_SANITIZE)  # The sanitizers intercept calls to the shared libstdc++.
    target_link_options(${program} PRIVATE -static-libstdc++ LINKER:--as-needed,--gc-sections)
  endif()
endforeach()
