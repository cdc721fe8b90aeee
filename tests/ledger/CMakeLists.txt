vproc_test(ledger USES vproc_sim vproc_sim_shells vproc_jobs)
