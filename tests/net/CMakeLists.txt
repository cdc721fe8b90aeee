vproc_test(net USES vproc_net)
