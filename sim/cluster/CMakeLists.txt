vproc_library(sim USES vproc_node vproc_membership)
target_include_directories(vproc_sim PUBLIC ${PROJECT_SOURCE_DIR})
