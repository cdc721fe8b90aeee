vproc_test(client USES vproc_daemon vproc_sim)
target_sources(client_test PRIVATE ${PROJECT_SOURCE_DIR}/src/cli/process_tree.cc
                                   ${PROJECT_SOURCE_DIR}/src/cli/table.cc)

if(VPROC_SANITIZE MATCHES fuzzer)
  vproc_program(fuzz-client SOURCES session_fuzzer.cc USES vproc_daemon vproc_sim -fsanitize=fuzzer)
endif()
