find_package(OpenSSL REQUIRED)
find_package(nlohmann_json REQUIRED)
vproc_library(etcd USES vproc_membership OpenSSL::SSL nlohmann_json::nlohmann_json Threads::Threads)
