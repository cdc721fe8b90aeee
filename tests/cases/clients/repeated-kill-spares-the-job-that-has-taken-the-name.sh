# A script kills a job by its name, with a request ID. The shot is submitted again under that name, and then the script repeats its call.
# The new job lives, whether or not the old was detached. In the control the job is named by its number.
cluster 2
running() { vp jobs --json | jq -e '.[] | select(.state == "running").job'; }
for how in --detach --retry=0; do
	start old vp run "$how" --name shot sleep 600
	await running >/dev/null
	old=$(running)
	target=$(either shot "$old")
	vp kill --job "$target" --request-id "stop$how"
	try first 20 vp wait "$old"
	expect 143 ''
	finish old 10
	new=$(vp run --detach --name shot sleep 600)
	try repeat 20 vp kill --job "$target" --request-id "stop$how"
	vp kill -s INT --job shot --request-id "another$how" || true
	try second 20 vp wait "$new"
	[ "$status" = 130 ] || fail "the new job was not left for the second call's SIGINT: $seen"
done
