# All three disks of etcd are lost. A snapshot is put back on one member, and the other two start empty. They catch up before they vote
# or answer, so the statuses and counts of the backup are there. Control: all three are given the snapshot.
setting() { jq -r ".\"$1\" // \"etcd-cluster\"" "$VP_CLUSTER/private/etcd1.json"; }
cluster 1
job=$(vp run -d -c 'exit 7')
try first 20 vp wait "$job"
vp count nuke 40
store snapshot save /mnt/backup.db
vp cluster down --keep
rm -r "$VP_CLUSTER"/private/etcd?.data
for n in $(either '3' '1 2 3'); do
	store snapshot restore /mnt/backup.db --name "etcd$n" --data-dir "etcd$n.data" --initial-advertise-peer-urls "unix://etcd$n:2380" \
		--initial-cluster "$(setting initial-cluster)" --initial-cluster-token "$(setting initial-cluster-token)"
done
try up 30 vp cluster up
[ "$status" = 0 ] || fail "$seen"
try before 20 vp wait "$job"
expect 7 ""

# Some day the first member is elected, and some day the daemon is restarted.
elect() {
	env -C "$VP_CLUSTER/private" etcdctl --endpoints unix://etcd1:2379,unix://etcd2:2379,unix://etcd3:2379 \
		move-leader "$(store member list | grep etcd1: | cut -d, -f1)"
}
within 15 elect || fail "the member with the empty disk has not joined"
try restart 20 vp cluster restart 1
[ "$status" = 0 ] || fail "$seen"
try after 20 vp wait "$job"
count=$(vp count --json | jq -c 'map(.count)')
[ "$status $count" = "7 [40]" ] || fail "the count is $count, and $seen"
