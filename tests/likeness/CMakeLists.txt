vproc_test(likeness USES vproc_likeness)
