# Six nodes of eight, with one of the three coordinators, are cut from the other two and from etcd for 20 s. The side with those majorities
# wins: the job on the other is reported killed by node failure, and all eight serve again. Control: no cut, and the job runs on.
cluster 8
export VP_NODE=1
vp nodes --json | jq -e '.[6].role == "coordinator" and .[4].role == "coordinator"' >/dev/null
start shot vp run --place here -c '
	for n in 3 4 6 8; do { migrate $n && echo "on $n" && sleep 1000; } & done
	wait -n; echo "a worker: $WAIT_REASON"'
await eval '[ "$(grep -c ^on shot.out)" = 4 ]'
trigger vp cluster partition 1-4,6,8
sleep 20
vp cluster heal
await eval "vp nodes --json | jq -e 'all(.state == \"up\")' >/dev/null"
sleep 3
if control; then
	if ended shot || said shot worker; then fail "the job did not run on"; fi
else
	finish shot 20
	[ "$status" = 137 ] && grep -q 'killed by node failure' shot.err || fail "$seen"
fi
try after 20 vp run -c 'for n in 3 4 6 8; do migrate $n && whereami; done'
expect 0 '3 4 6 8'
