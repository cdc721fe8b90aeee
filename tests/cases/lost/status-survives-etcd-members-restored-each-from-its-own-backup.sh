# Each of etcd's machines makes its own backup with `etcdctl snapshot save`, a moment apart. All the members are put back from those, with
# the daemons stopped. The store waits until they have the same one, and what is confirmed afterwards lasts. Control: all are put back from the same backup.
cluster 1
for n in 1 2 3; do
	vp count nuke "4$n"
	store snapshot save "/mnt/backup$n.db"
done
vp cluster down --keep
for n in 1 2 3; do restore_store "/mnt/backup$(either "$n" 3).db" "$n"; done
up_after eval 'for n in 1 2; do restore_store /mnt/backup3.db $n; done'

job=$(vp run -d -c 'exit 7')
try before 20 vp wait "$job"
expect 7 ""
vp count nuke 2

# Some day the first member is elected, and some day the daemon is restarted.
env -C "$VP_CLUSTER/private" etcdctl --endpoints unix://etcd1:2379,unix://etcd2:2379,unix://etcd3:2379 \
	move-leader "$(store member list | grep etcd1: | cut -d, -f1)"
try restart 20 vp cluster restart 1
[ "$status" = 0 ] || fail "$seen"
try after 20 vp wait "$job"
count=$(vp count --json | jq -c 'map(.count)')
[ "$status $count" = "7 [2]" ] || fail "the count is $count, and $seen"
