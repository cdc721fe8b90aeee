# A job's client is stopped for a while, and meanwhile a node is drained on which frames have printed, and nap in a loop.
# Nothing fails and nothing is lost, so `vp run` gives 0, and `vp wait` gives the same.
cluster 4
start job env VP_NODE=1 vp run --place here -c '
	frame() { trap "echo got" USR1; trap "exit 0" USR2; echo ready; while :; do sleep 0.01; done; }
	trap "" USR1 USR2
	echo $$
	for k in $(seq 100); do { migrate 3 && frame; } & done
	wait'
ready() { [ "$(grep -c ready job.out)" = 100 ]; }
await ready
job=$(head -n 1 job.out)
signal STOP job
vp kill -s USR1 --job "$job"
is_held() { vp jobs --json | jq -e '.[0].waiting_for // "" | contains("client")' >/dev/null; }
await is_held
trigger vp drain 3
signal CONT job
vp kill -s USR2 --job "$job"
finish job 30
[ "$status" = 0 ] || fail "$seen"
try wait 30 vp wait "$job"
[ "$status" = 0 ] || fail "vp run gave 0 and all the output, but $seen"
