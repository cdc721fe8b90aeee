# Each test_*.py here is one test, with clusters of its own. harness.py says how to run one by hand.
vproc_script_tests(e2e)
