vproc_test(node USES vproc_sim vproc_node vproc_shell)
vproc_fuzzer(packets SOURCES packet_fuzzer.cc USES vproc_node vproc_shell OPTIONS -max_len=24 -len_control=0)
