find_package(OpenSSL REQUIRED)
vproc_library(etcd USES vproc_membership OpenSSL::SSL nghttp2 Threads::Threads)
