# A daemon that has closed its stdin and stdout runs a job with the Python module, and gets its status. In the control they are open.
cluster 1
try job 20 env PYTHONPATH=lib/python python3 -c "import os, vproc
$(either 'os.close(0), os.close(1)' '')
os._exit(0 if vproc.Cluster().run('echo rendered').stdout == 'rendered\n' else 1)"
expect 0 ''
