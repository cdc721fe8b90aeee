# Five users have run 50,000 short jobs, which have all ended, and one has 20,000 queued. The last of those were submitted within twice the
# time of the first. A drain, a coordinator's too, a join and a setting then hold up a bystander's job by under 50 ms, in the median. Control: a hundredth as many jobs.
# Time limit: 1500 s
vp cluster up --nodes 6 --cores 1 --tag 1=full >/dev/null
mapfile -t workers < <(vp nodes --json | jq '.[] | select(.role != "coordinator" and .node != 1).node')
VP_NODE=1 vp run --detach --place here --output /dev/null -c 'need -t full sleep 9000' >/dev/null
share=$(either 1 100)

# submit USER COUNT TEXT: prints how many milliseconds that took.
submit() {
	local began=${EPOCHREALTIME/./}
	seq $(($2 / share)) | VP_NODE=1 setpriv --reuid "$1" --regid "$1" --clear-groups \
		xargs -P 8 -n 1 vp run --detach --place here --output /dev/null -c "$3" >/dev/null
	echo $(((${EPOCHREALTIME/./} - began) / 1000))
}
first=$(submit 61200 1000 'need -t full true')
for user in 1 2 3 4 5; do submit "6120$user" 10000 : >&2; done
submit 61200 18000 'need -t full true' >&2
last=$(submit 61200 1000 'need -t full true')
echo "the first thousand took $first ms, and the last $last" >&2

start bystander victim env VP_NODE="${workers[0]}" bash -c 'while began=${EPOCHREALTIME/./}; vp run --place here -c :; do
	echo $(((${EPOCHREALTIME/./} - began) / 1000)); done'
await said bystander .
# The bystander's slowest job beside the command, at five times.
slowest() {
	for round in 1 2 3 4 5; do
		: >bystander.out
		"$@" >/dev/null
		sleep 1
		sort -n bystander.out | tail -n 1
	done | sort -n | paste -sd' '
}
drain() { vp drain "${workers[1]}" && vp undrain "${workers[1]}"; }
join() { vp cluster restart "${workers[1]}"; }
setting() { vp count licence "$round"; }
unseating() {
	local seat
	seat=$(vp nodes --json | jq "[.[] | select(.role == \"coordinator\" and .node != 1 and .node != ${workers[0]}).node] | .[$round % length]")
	vp drain "$seat" && vp undrain "$seat"
}
declare -A took
for event in true drain join setting unseating; do
	took[$event]=$(slowest $event)
	echo "$event: ${took[$event]}" >&2
done
median() { cut -d' ' -f3 <<<"${took[$1]}"; }
for event in drain join setting unseating; do
	(($(median $event) < $(median true) + 50)) || fail "beside each $event the slowest jobs took ${took[$event]} ms, and otherwise ${took[true]}"
done
control || ((last < 2 * first)) || fail "the first thousand jobs took $first ms to submit, and the last $last"
