# One coordinator loses power a moment before the rest, and in that moment a job's frames fail and it ends. After the restart
# `vp jobs` gives the true counts, or does not call them exact. In the control the rest lose power 10 s later.
vp cluster up --nodes 5 --cores 2 >/dev/null
first=$(vp nodes --json | jq 'map(select(.role == "coordinator").node) | first')
VP_NODE=$(vp nodes --json | jq 'map(select(.role == "worker").node) | first')
export VP_NODE
start job vp run --place here -c 'echo ready; until [ -e go ]; do sleep 0.05; done; need false; need false; :'
await said job ready
sleep 1
vp cluster kill "$first"
touch go
finish job 30
expect 0 ready
control && sleep 10
vp cluster kill 1-5 || true
vp cluster up >/dev/null
sleep 3
counts=$(vp jobs --json | jq -c '.[0] | [.status, .done, .failed, .exact]')
[[ $counts = '[0,0,2,true]' || $counts = *false* ]] || fail "two frames failed, and [status, done, failed, exact] is $counts"
