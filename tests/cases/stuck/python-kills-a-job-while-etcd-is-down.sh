# With etcd stalled, `vp kill --job` ends a job's processes at once. The Python client's `kill` must do what that command does.
# Control: the command.
cluster 3
job=$(vp run --detach -c 'trap "touch stopped; exit" TERM; touch begun; sleep 600 & wait')
await test -e begun
vp cluster pause etcd1-3
if control; then
	try kill 40 vp kill --job "$job"
else
	try kill 40 env PYTHONPATH=lib/python python3 -c "import vproc; vproc.Cluster().kill(job=$job)"
fi
within 3 test -e stopped || fail "the job has had no signal: $(grep -h TryAgain kill.err || echo "$seen")"
expect 0 ''
