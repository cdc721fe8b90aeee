# Real software on separate machines. `make software` runs the long form.
vproc_script_tests(software)
