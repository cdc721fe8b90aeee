# The farm's secret is changed. A user fetches a new ticket as soon as `vp cluster reload` has returned from the second step.
# That ticket works after the third. This races, so the secret is changed several times.
machines 1
workstation
step() {
	await on 1 vp cluster rekey /run/farm/198.18.0.1/private
	on 1 sh -ec "vp cluster reload; $(either : 'sleep 1'); ${1:-:}"
	on 1 vp cluster restart etcd1
	await all_up 1
}
for _ in 1 2 3 4 5; do
	step
	step 'vp cluster ticket /run/ticket.new'
	mv /run/ticket.new /run/ticket9
	step
	try job 30 on 9 vp run -c 'echo ok'
	expect 0 ok
done
