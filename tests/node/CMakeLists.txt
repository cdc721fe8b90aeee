vproc_test(node USES vproc_node vproc_shell)

if(VPROC_SANITIZE MATCHES fuzzer)
  vproc_program(fuzz-packets SOURCES packet_fuzzer.cc USES vproc_node vproc_shell -fsanitize=fuzzer)
endif()
