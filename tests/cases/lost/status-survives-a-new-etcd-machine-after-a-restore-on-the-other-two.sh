# One etcd machine is gone, so a snapshot is restored on the other two, and the operator vouches for both. They serve. Its replacement comes with an
# empty disk, and all three are started together. The statuses last. Control: the replacement starts while the other two run.
cluster 1
job=$(vp run -d -c 'exit 7')
try before 20 vp wait "$job"
expect 7 ""
store snapshot save /mnt/backup.db
vp cluster down --keep
first=1 second=2 third=3
rm -r "$VP_CLUSTER/private/etcd3.data"
for n in 1 2; do
	restore_store /mnt/backup.db $n
	vp cluster vouch "$VP_CLUSTER/private/etcd$n.json"
done
vp cluster restart etcd1 etcd2
await store --command-timeout 1s put /served yes
trigger vp cluster down --keep
up_after vouch_for 1 2

# Some day the third member is elected, the others reboot in turn, and the daemon is restarted.
env -C "$VP_CLUSTER/private" etcdctl --endpoints unix://etcd1:2379,unix://etcd2:2379,unix://etcd3:2379 \
	move-leader "$(store member list | grep "etcd$third:" | cut -d, -f1)"
vp cluster kill 1
for n in $first $second; do
	vp cluster kill "etcd$n"
	rm /dev/shm/vproc-*-"etcd$n"
	vp cluster restart "etcd$n"
done
try restart 20 vp cluster restart 1
[ "$status" = 0 ] || fail "$seen"
try after 10 vp wait "$job"
expect 7 ""
