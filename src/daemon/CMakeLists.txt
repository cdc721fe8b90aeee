find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
find_package(tomlplusplus REQUIRED)

vproc_library(daemon USES vproc_agent vproc_annals vproc_spawner vproc_client vproc_etcd vproc_files vproc_jobs vproc_keeper vproc_membership vproc_native vproc_net
              vproc_node vproc_obituary vproc_observe vproc_procview vproc_shell vproc_streams vproc_ties nlohmann_json::nlohmann_json spdlog::spdlog
              tomlplusplus::tomlplusplus libzstd.a)
# The tests of upgrades link it too.
add_library(vpd_main OBJECT main.cc)
target_link_libraries(vpd_main PUBLIC vproc_daemon CLI11::CLI11)
vproc_program(vpd USES vpd_main)
