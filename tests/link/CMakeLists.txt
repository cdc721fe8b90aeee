vproc_test(link USES vproc_link)
