vproc_test(daemon USES vproc_daemon)
