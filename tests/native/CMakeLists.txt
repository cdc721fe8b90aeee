# Each program checks itself. Each test_*.py runs on clusters of its own.
file(GLOB programs CONFIGURE_DEPENDS programs/*.c)
foreach(source IN LISTS programs)
  cmake_path(GET source STEM name)
  add_executable(native_${name} ${source})
  target_compile_definitions(native_${name} PRIVATE _GNU_SOURCE)
  target_link_libraries(native_${name} PRIVATE Threads::Threads)
  # A sanitizer's terabytes of shadow memory take many seconds to search at each move.
  target_compile_options(native_${name} PRIVATE -fno-sanitize=all)
  target_link_options(native_${name} PRIVATE -fno-sanitize=all)
endforeach()

vproc_script_tests(native)
