set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
# The preset `debug` suits a debugger, and adds the standard library's own checks. It is off because it is not
# optimized. Use it to step through a fault. Neither its gain nor its cost was measured, and
# journal/release-figures.md says only that it was not built then; see CONTRIBUTING.md.
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

# Designated initializers leave out the fields whose default is right.
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # g++ 12 reports these falsely inside std::string and std::variant.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized)
  # It takes a source that a group includes for a header.
  add_compile_options($<$<COMPILE_LANGUAGE:CXX>:-Wno-subobject-linkage>)
endif()

# Sanitizers find memory errors and undefined behaviour, such as journal/bugs/checks-4.md. That gain was not
# measured. They are off because they are slow: two unit programs were given up after 16 and 6 minutes of
# processor time (journal/bugs/checks-3.md). Turn them on, by `make test-sanitized`, after a change to
# src/native, src/agent or src/spawner.
set(VPROC_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")
if(VPROC_SANITIZE)
  add_compile_options(-fsanitize=${VPROC_SANITIZE} -fno-sanitize-recover=all -g)
  if(NOT VPROC_SANITIZE MATCHES fuzzer)
    # The check of virtual calls writes to a pipe. In a program's start that is trapped before its agent answers traps.
    add_compile_options(-fno-sanitize=vptr)
    add_compile_options(-O1 -g1)  # Enough for a report's files and lines, and much quicker to build.
    # With g++'s shared runtimes, UBSan ignores `log_path`, and a daemon's report would go unseen.
    add_link_options($<$<CXX_COMPILER_ID:GNU>:-static-libasan$<SEMICOLON>-static-libubsan>)
  endif()
  add_compile_definitions(VPROC_SANITIZED)
  add_link_options(-fsanitize=${VPROC_SANITIZE})
endif()

# Hardening, as Debian builds its own packages. The programs that tests trace are built without it.
add_library(hardening INTERFACE)
target_compile_options(hardening INTERFACE -fstack-protector-strong -fstack-clash-protection)
target_link_options(hardening INTERFACE LINKER:-z,relro,-z,now,-z,noexecstack)
if(NOT VPROC_SANITIZE)
  # The sanitizers check the same calls themselves, and these checks need the optimizer.
  target_compile_definitions(hardening INTERFACE $<$<CONFIG:Release>:_FORTIFY_SOURCE=2>)
endif()

find_program(CCACHE ccache)
if(CCACHE)
  # With relative paths, every checkout on a machine shares one cache.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE})
endif()

find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
find_package(GTest REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_program(PYTHON python3 HINTS /usr/bin REQUIRED)  # Debian's, which sees the packages that we install.
