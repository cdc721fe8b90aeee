vproc_test(annals USES vproc_annals)
