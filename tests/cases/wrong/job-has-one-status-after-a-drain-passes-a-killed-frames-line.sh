# A job's client is stopped for a while. Meanwhile a frame prints its last line and gets SIGTERM, and its node is drained.
# The line arrives, so `vp run` gives 0, and `vp wait` gives the same.
cluster 4
start job env VP_NODE=1 vp run --place here -c '
	{ migrate 3 || exit; echo "$$ $VPID"; until [ -e go ]; do sleep 0.05; done; until [ -e enough ]; do sleep 0.05; done & echo last; } &
	wait'
await said job .
read -r job frame <job.out
signal STOP job
touch go
is_held() { vp jobs --json | jq -e '.[0].waiting_for // "" | contains("client")' >/dev/null; }
await is_held
vp kill -s TERM "$frame"
trigger vp drain 3
touch enough
signal CONT job
finish job 30
expect 0 "$job $frame last"
try wait 30 vp wait "$job"
[ "$status" = 0 ] || fail "vp run gave 0 and all the output, but $seen"
