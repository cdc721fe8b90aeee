vproc_test(client USES vproc_daemon vproc_sim_shells)
target_sources(client_test PRIVATE roaming_client.cc ${PROJECT_SOURCE_DIR}/src/cli/process_tree.cc
                                   ${PROJECT_SOURCE_DIR}/src/cli/table.cc)

target_compile_definitions(client_test PRIVATE SHOT_SCRIPT="${PROJECT_SOURCE_DIR}/bench/shot.sh")

vproc_fuzzer(client SOURCES session_fuzzer.cc USES vproc_daemon vproc_sim_shells OPTIONS -max_len=512 -len_control=0)
