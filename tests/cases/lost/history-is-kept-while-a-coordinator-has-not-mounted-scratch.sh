# One of etcd's machines starts its daemon before `scratch` is mounted, and so takes no work. A job runs on the others meanwhile.
# Its frames are in the history, also once that machine has its mount. Each of the three is tried. Control: it has it from the start.
machines 4
mkdir server
all_work() { on 4 vp nodes --json | jq -e 'all(.state == "up" and (.why // "") == "")' >/dev/null; }
for n in 1 2 3; do
	on $n mount --bind scratch server
	on $n vp cluster kill $n
	trigger on $n mount -t tmpfs -o mode=755 tmpfs scratch
	on $n vp cluster up
	await all_up 4
	await are_seated
	job=$(on 4 vp run --detach -c 'for f in 1 2 3; do need true; done')
	on 4 vp wait "$job"
	sleep 3
	trigger on $n mount --bind server scratch
	await all_work
	try frames 20 on 4 vp frames --json "$job"
	[ "$status $(jq length frames.out)" = "0 3" ] || fail "$seen"
done
