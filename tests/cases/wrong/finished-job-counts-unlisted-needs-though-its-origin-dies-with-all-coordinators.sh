# A job's ten needs succeed, on coordinators' nodes. It was started on one of those too. All are then killed, before the job ends. Its record says that
# ten are done, though nobody had listed it. Control: nothing fails.
vp cluster up --nodes 6 --cores 2 $(for n in {1..6}; do echo --tag $n=n$n; done) >/dev/null
seats=$(vp nodes --json | jq '.[] | select(.role == "coordinator").node')
origin=$(echo $seats | cut -d' ' -f1)
VP_NODE=$(vp nodes --json | jq '[.[] | select(.role != "coordinator").node][0]')
export VP_NODE
start shot env VP_NODE=$origin vp run --place here -c "migrate $VP_NODE; "'for k in $(seq 10); do need -t n$1 true || exit; done; echo rendered; until [ -e go ]; do sleep 0.1; done' shot $seats
await said shot rendered
trigger vp cluster kill $seats
trigger vp cluster restart $seats >/dev/null
touch go
finish shot 30
expect 0 rendered
is_true() { vp jobs --json | jq -e '.[0].done == 10' >/dev/null; }
within 12 is_true || fail "10 were done, but vp jobs gives: $(vp jobs --json | jq -c '.[0] | {state, done, failed, exact, notices}')"
