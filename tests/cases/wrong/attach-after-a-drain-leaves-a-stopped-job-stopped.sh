# A job was stopped with `vp kill`, and its client, which is silent, is left behind by a drain. `vp attach` does not continue it. Control: no drain.
cluster 3
start first env VP_NODE=3 vp run --place here -c ': >begun; until [ -e go ]; do sleep 0.1; done; : >rendered'
await test -e begun
job=$(vp jobs --json | jq '.[0].job')
vp kill -s STOP $job
signal STOP first
trigger vp drain 3 || true
touch go
start second env VP_NODE=1 vp attach "$job"
! within 3 test -e rendered || fail continued
