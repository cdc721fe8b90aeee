# The farm's secret is changed, and the second step's credentials take 2 s to read. A ticket that is asked for meanwhile works
# after the third step.
machines 1
workstation
private=/run/farm/198.18.0.1/private
rekey() { await on 1 vp cluster rekey $private; }
follow() {
	on 1 vp cluster restart etcd1
	await all_up 1
}
rekey
on 1 vp cluster reload
follow
rekey
mv $private/credentials /run/credentials
mkfifo -m 600 $private/credentials
on 1 vp cluster reload
start server sh -c "sleep 2; cat /run/credentials >$private/credentials"
! control || sleep 3
on 1 vp cluster ticket /run/ticket.new
mv /run/ticket.new /run/ticket9
await ended server
await eval '[ "$(grep -c "reloaded the" $private/logs/node-1.log)" = 2 ]'
mv /run/credentials $private/credentials
follow
rekey
on 1 vp cluster reload
follow
try job 30 on 9 vp run -c 'echo ok'
expect 0 ok
