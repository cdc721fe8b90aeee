# All three disks of etcd are lost. A snapshot is put back on one member, and the other two start empty. They neither vote nor answer until
# they have it too, so the statuses and counts of the backup are there. Control: all three are given the snapshot.
cluster 1
job=$(vp run -d -c 'exit 7')
try first 20 vp wait "$job"
vp count nuke 40
store snapshot save /mnt/backup.db
vp cluster down --keep
rm -r "$VP_CLUSTER"/private/etcd?.data
for n in $(either '3' '1 2 3'); do restore_store /mnt/backup.db "$n"; done
up_after eval 'for n in 1 2; do restore_store /mnt/backup.db $n; done'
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
