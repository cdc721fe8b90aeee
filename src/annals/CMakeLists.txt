find_package(nlohmann_json REQUIRED)

vproc_library(annals USES vproc_agent vproc_history vproc_os nlohmann_json::nlohmann_json)
