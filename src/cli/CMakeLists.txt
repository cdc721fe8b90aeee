find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

# Commands register themselves, so they are linked as objects and not from an archive.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
vproc_group(sources)
vproc_program(vp SOURCES ${sources} USES vproc_annals vproc_client vproc_etcd vproc_files vproc_frames vproc_obituary vproc_spawner vproc_ties
              CLI11::CLI11 nlohmann_json::nlohmann_json)
target_link_libraries(vp PRIVATE libedit.a libncurses.a libtinfo.a libbsd.a libmd.a)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS watch/page.html)
file(READ watch/page.html web_page)
configure_file(watch/page.h.in page.h @ONLY)
target_include_directories(vp PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
