# The client's disk is full, so `vp run` says that output was lost and gives 1. `vp wait` does not give 0 for that job. Control: there is room.
cluster 2
try job 20 sh -c "vp run -c 'echo frames' >$(either /dev/full frames)"
told=$status
try waiter 20 vp wait "$(vp jobs --json | jq '.[0].job')"
[ "$status" = "$told" ] || fail "vp run gave $told, but $seen"
