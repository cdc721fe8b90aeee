# A Python program that was started with nohup, and runs a job, ends with that job when it is sent SIGINT. The control has no nohup.
cluster 1
start caller env PYTHONPATH=/mnt/lib/python "$(either nohup env)" python3 -B -c "import vproc; vproc.Cluster().run(': >began; sleep 600')"
await test -e began
signal INT caller
finish caller 20
expect 130 ""
within 10 listed 'length == 0' || fail "the job runs on"
