find_package(CLI11 REQUIRED)
find_package(spdlog REQUIRED)
find_package(tomlplusplus REQUIRED)

vproc_library(daemon USES vproc_node vproc_observe vproc_net vproc_client vproc_etcd vproc_jobs vproc_membership vproc_streams vproc_files
              spdlog::spdlog tomlplusplus::tomlplusplus)
