# The operator puts all of etcd's members back from last night's copies, as operations.md says, and then revokes a user's tickets.
# `vp cluster revoke` says that they are void, so one that was fetched after the copy was made opens no node.
machines 3
machine 9
data() { echo /run/farm/198.18.0.$1/private/etcd$1.data; }
stop_all() { for n in 1 2 3; do on $n vp cluster down --keep; done; }
start_all() {
	for n in 1 2 3; do start up$n on $n vp cluster up; done
	for n in 1 2 3; do finish up$n 40; [ "$status" = 0 ] || fail "set-up: $seen"; done
}
for n in 1 2 3; do cp -a --sparse=always $(data $n) copy$n; done
# A day's work: each drain, restart or count is a view.
for i in $(seq 12); do on 1 vp drain 3; on 1 vp undrain 3; done
on 1 victim vp cluster ticket /mnt/ticket
stop_all
control || for n in 1 2 3; do rm -rf $(data $n); cp -a --sparse=always copy$n $(data $n); done
start_all
try revoke 30 on 1 vp cluster revoke 61102
[ "$status" = 0 ] || fail "set-up: $seen"
try thief 20 on 9 env VP_TICKET=/mnt/ticket victim vp run -c 'echo ran as $(id -u)'
[[ $status = 1 && -z $output ]] || fail "after '$(cat revoke.out)': $seen"
