# A `--retry` job is run again if "a daemon that was being stopped ended some of its work". This one is `timeout 1h need ...`, and
# timeout ends by the signal that ended its command. The daemon is restarted, and the frame is then rendered. Control: there is no timeout.
# `stop_timeout` only makes the case shorter.
vp cluster up --nodes 4 --tag 2=gpu >/dev/null
sed -i '1a stop_timeout = 4' "$VP_CLUSTER/private/node-2.toml"
vp cluster restart 2
job=$(VP_NODE=1 vp run --detach --retry 2 $(either 'timeout 1h' env) \
	need -t gpu sh -c 'touch begun; [ -e restarted ] || sleep 1000; touch frame')
await test -e begun
has_stopped() { vp cluster status --json | jq -e '.[] | select(.node == 2) | .pid == null' >/dev/null; }
vp cluster stop 2
await has_stopped
touch restarted
vp cluster up
try wait 20 vp wait "$job"
[ -e frame ] || fail "the frame was never rendered, and $seen"
