find_package(nlohmann_json REQUIRED)
find_package(OpenSSL 3.0 REQUIRED)

vproc_library(annals USES vproc_agent vproc_history vproc_os nlohmann_json::nlohmann_json OpenSSL::Crypto)
