find_package(OpenSSL REQUIRED)
vproc_library(etcd USES vproc_membership vproc_net OpenSSL::SSL libnghttp2.a Threads::Threads)
