vproc_test(balance USES vproc_balance)
