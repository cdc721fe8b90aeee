# `vp wait` gives a job's final status, the same as often as it is asked, also if `vp run --retry` runs that job again.
# The control loses no node.
cluster 4
export VP_NODE=1
start job vp run --retry 1 -c '[ "$VP_ATTEMPT" != 1 ] || migrate 4; echo $$; until [ -e go ]; do sleep 0.1; done'
await said job .
id=$(cat job.out)
start early vp wait "$id"
sleep 1
trigger vp cluster kill 4
touch go
finish job 40
[ "$status" = 0 ] || fail "set-up: $seen"
finish early 10
first=$status
try late 10 vp wait "$id"
[ "$status" = "$first" ] || fail "vp wait gave $first, and when asked again $status; vp run gave 0"
