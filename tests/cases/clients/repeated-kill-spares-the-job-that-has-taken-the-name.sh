# A script kills a job by its name, with a request ID. The shot is submitted again under that name, and then the script repeats its call.
# The new job lives. In the control the job is named by its number.
cluster 2
old=$(vp run --detach --name shot sleep 600)
target=$(either shot "$old")
vp kill --job "$target" --request-id stop-1
try first 20 vp wait "$old"
expect 143 ''
new=$(vp run --detach --name shot sleep 600)
try repeat 20 vp kill --job "$target" --request-id stop-1
vp kill -s INT --job shot --request-id stop-2 || true
try second 20 vp wait "$new"
[ "$status" = 130 ] || fail "the new job was not left for the second call's SIGINT: $seen"
