# A detached job's log is on a file server that stalls. Ctrl-C at `vp attach` still stops the job.
nfs
cluster 2
job=$(vp run --detach --output nfs/log -c 'until [ -e go ]; do echo working; sleep 0.1; done; exec >/dev/null 2>&1; touch quiet; sleep 1000')
start client vp attach "$job"
await said client working
touch go
await test -e quiet
stall
sleep 1
signal INT client
within 10 listed 'length == 0' || fail "10 s after Ctrl-C the job still has: $(vp ps --json | jq -c 'map(.command)')"
