# A frame's `node` in the history is "where it ran last". It runs on node 2 alone, is parked for a rush job, and is killed. Control: no rush job.
vp cluster up --nodes 2 --cores 1 --tag 2=render --transient 2 >/dev/null
job=$(VP_NODE=1 vp run --detach --place here -c 'need -t render --evict park python3 -c "import time; open(\"began\", \"w\").close(); time.sleep(60)"')
await test -e began
is_parked() { vp frames "$job" --json | jq -e '.[0].state == "queued"' >/dev/null; }
trigger vp run --detach --priority 10 -c 'need -t render sleep 60'
trigger await is_parked
vp kill -s KILL --job "$job"
vp wait "$job" || true
node=$(vp frames "$job" --json | jq '.[0].node')
[ "$node" = 2 ] || fail "it ran only on node 2, and vp frames says node $node"
