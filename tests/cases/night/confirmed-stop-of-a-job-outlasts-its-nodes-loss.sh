# Once `vp kill -s STOP --job` has succeeded, a `--retry` job is not run again until it is continued. That holds if the script's node,
# to which the user talks, has just been cut off. In the control it is cut off a second after the stop.
cluster 5
has_worker() { node=$(vp nodes --json | jq -e 'map(select(.role == "worker"))[0].node'); }
await has_worker
echo 'echo "$VP_ATTEMPT" >>attempts; sleep 1000' >shot.sh
job=$(VP_NODE=$node vp run --detach --place here --retry 1 shot.sh)
await test -s attempts
sleep 1

trigger vp cluster partition "$node"
try stop 30 env VP_NODE="$node" vp kill -s STOP --job "$job"
if control; then sleep 1 && vp cluster partition "$node"; fi

export VP_NODE=$((node % 5 + 1))
within 12 grep -q 2 attempts || true
sleep 1
if [ "$status" = 0 ] && listed 'any(.pid != 1 and .state != "stopped")'; then
	fail "vp kill -s STOP succeeded and nobody continued the job, but attempt $(tail -n 1 attempts) is running"
fi
