find_package(OpenSSL 3.0 REQUIRED)
vproc_library(net USES vproc_os vproc_base OpenSSL::SSL Threads::Threads)
