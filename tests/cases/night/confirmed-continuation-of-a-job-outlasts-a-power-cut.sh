# Once `vp kill -s CONT --job` has succeeded, a `--retry` job goes on by itself after a power cut, also if etcd lost its power first.
cluster 4
echo 'echo "$VP_ATTEMPT" >>attempts; sleep 1000' >shot.sh
job=$(vp run --detach --retry 1 shot.sh)
await test -s attempts
vp kill -s STOP --job "$job"
sleep 1
trigger vp cluster pause etcd1 etcd2 etcd3
try cont 20 vp kill -s CONT --job "$job"
sleep 1
vp cluster kill 1 2 3 4 etcd1 etcd2 etcd3
sleep 1
vp cluster up
[ "$status" != 0 ] || within 15 grep -q 2 attempts || fail "vp kill -s CONT succeeded, but the job waits for $(vp jobs --json "$job" | jq -r ".[0].waiting_for")"
