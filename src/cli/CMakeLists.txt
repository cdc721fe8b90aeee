find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

# Commands register themselves, so they are linked as objects and not from an archive.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
vproc_program(vp SOURCES ${sources} USES vproc_client vproc_files CLI11::CLI11 nlohmann_json::nlohmann_json edit)
target_compile_definitions(vp PRIVATE VPROC_VERSION="${PROJECT_VERSION}")
