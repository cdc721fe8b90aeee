find_package(OpenSSL 3.0 REQUIRED)
vproc_library(net USES vproc_os vproc_base OpenSSL::SSL Threads::Threads)
set_source_files_properties(version.cc PROPERTIES COMPILE_DEFINITIONS VPROC_RELEASE="${PROJECT_VERSION}")
