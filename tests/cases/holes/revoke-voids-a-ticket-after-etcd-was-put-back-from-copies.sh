# The operator restores etcd from last night's snapshot, as operations.md says, and then revokes a user's tickets.
# `vp cluster revoke` says that they are void, so one that was fetched after the copy was made opens no node.
machines 3
machine 9
stop_all() { for n in 1 2 3; do on $n vp cluster down --keep; done; }
start_all() {
	for n in 1 2 3; do start up$n on $n vp cluster up; done
	for n in 1 2 3; do finish up$n 40; [ "$status" = 0 ] || fail "set-up: $seen"; done
}
on 1 env -C /run/farm/198.18.0.1/private etcdctl --endpoints https://198.18.0.1:7400 --cacert etcd.crt --cert etcd.crt --key etcd.key snapshot save /mnt/backup.db
# A day's work: each drain, restart or count is a view.
for i in $(seq 12); do on 1 vp drain 3; on 1 vp undrain 3; done
on 1 victim vp cluster ticket /mnt/ticket
stop_all
control || for n in 1 2 3; do on $n vp cluster restore /mnt/backup.db; done
start_all
try revoke 30 on 1 vp cluster revoke 61102
[ "$status" = 0 ] || fail "set-up: $seen"
try thief 20 on 9 env VP_TICKET=/mnt/ticket victim vp run -c 'echo ran as $(id -u)'
[[ $status = 1 && -z $output ]] || fail "after '$(cat revoke.out)': $seen"
