# A coordinator that runs nothing of a job dies, and the job ends a moment later. Every frame is in the history, so once the
# farm has settled `vp frames` and `vp usage` succeed. Control: the job ends after the coordinator's verdict.
vp cluster up --nodes 5 --cores 2 --tag 5=render --transient 5 >/dev/null
first=$(vp nodes --json | jq 'map(select(.role == "coordinator").node) | first')
VP_NODE=$(vp nodes --json | jq 'map(select(.role == "worker").node) | first')
export VP_NODE
job=$(vp run --detach --place here -c "need -t render sh -c 'touch began; until [ -e go ]; do sleep 0.1; done'")
await test -e began
sleep 1
vp cluster kill "$first"
control && sleep 10
touch go
try job 30 vp wait "$job"
expect 0 ""
sleep 10
try frames 20 vp frames "$job" --json
[ "$(jq -c 'map(.state)' frames.out)" = '["done"]' ] || fail "set-up: $seen"
[ "$status" = 0 ] || fail "vp frames gave $status, and exact is $(vp jobs --json | jq '.[0].exact'): $(cat frames.err)"
try usage 20 vp usage
[ "$status" = 0 ] || fail "$seen"
