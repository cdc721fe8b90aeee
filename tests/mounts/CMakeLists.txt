vproc_test(mounts USES vproc_mounts)
