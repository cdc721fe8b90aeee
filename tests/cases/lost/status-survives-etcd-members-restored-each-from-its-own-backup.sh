# Each of etcd's machines makes its own backup with `etcdctl snapshot save`, a moment apart. All the members are put back from those, with
# the daemons stopped, as operations.md says. What is confirmed afterwards lasts. Control: all are put back from the same backup.
cluster 1
for n in 1 2 3; do
	vp count nuke "4$n"
	store snapshot save "/mnt/backup$n.db"
done
vp cluster down --keep
for n in 1 2 3; do
	rm -r "$VP_CLUSTER/private/etcd$n.data"
	store snapshot restore "/mnt/backup$(either "$n" 3).db" --name "etcd$n" --data-dir "etcd$n.data" \
		--initial-advertise-peer-urls "unix://etcd$n:2380" --initial-cluster "$(jq -r '."initial-cluster"' "$VP_CLUSTER/private/etcd1.json")"
done
try up 30 vp cluster up
[ "$status" = 0 ] || fail "$seen"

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
