vproc_test(ledger USES vproc_sim vproc_jobs)
