# The farm's secret is changed. The daemon gets no processor time from before the second step's reload until a ticket has been asked
# for, and so learns of both at once. That ticket works after the third step. Control: the daemon runs.
machines 1
workstation
step() {
	await on 1 vp cluster rekey /run/farm/198.18.0.1/private
	"$@"
	on 1 vp cluster restart etcd1
	await all_up 1
}
fetch_at_reload() {
	trigger kill -STOP "$daemon"
	on 1 vp cluster reload
	start ticket on 1 vp cluster ticket /run/ticket.new
	sleep 0.3
	kill -CONT "$daemon"
	finish ticket 30
	[ "$status" = 0 ] || fail "$seen"
	mv /run/ticket.new /run/ticket9
}
daemon=$(on 1 vp cluster status --json | jq '.[] | select(.node == 1).pid')
step on 1 vp cluster reload
step fetch_at_reload
step on 1 vp cluster reload
try job 30 on 9 vp run -c 'echo ok'
expect 0 ok
