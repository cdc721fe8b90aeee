vproc_test(etcd USES vproc_etcd)
