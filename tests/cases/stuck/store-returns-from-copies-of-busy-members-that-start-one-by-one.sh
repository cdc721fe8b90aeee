# Each etcd machine in turn is shut down, copied and booted, on a farm whose logs have long been cut at snapshots. All are put back, and
# the operator starts them one by one, the oldest copy first. At the latest once that is restored as a snapshot, the farm has what the newest copy knew. Control: no machine rebooted.
cluster 1
vp cluster down --keep
sed -i 's/"snapshot-count": [0-9]*/"snapshot-count": 3/' "$VP_CLUSTER"/private/etcd?.json
vp cluster up
for n in 1 2 3; do
	job=$(vp run -d -c "exit $n")
	try before 20 vp wait "$job"
	env -C "$VP_CLUSTER/private" etcdctl --endpoints "unix://etcd$n:2379" put caught up
	vp cluster kill "etcd$n"
	cp -a "$VP_CLUSTER/private/etcd$n.data" "copy$n"
	((n < 3)) || break
	trigger rm /dev/shm/vproc-*-"etcd$n"
	vp cluster up
done
compgen -G 'copy3/member/snap/*.snap'
vp cluster down --keep
for n in 1 2 3; do
	rm -r "$VP_CLUSTER/private/etcd$n.data" "$VP_CLUSTER/private/logs/etcd$n.log"
	cp -a "copy$n" "$VP_CLUSTER/private/etcd$n.data"
done
vp cluster restart --no-wait etcd1,etcd2
await grep -q waits "$VP_CLUSTER/private/logs/etcd1.log"
try up 40 vp cluster up --timeout 10
if [ "$status" != 0 ]; then # The copies know each other by IDs that have been removed.
	[ "$status" = 1 ] && grep -q 'etcd. \(still waits\|has stopped\)' up.err || fail "$seen"
	vp cluster down --keep
	restore_copy copy3
	try up 40 vp cluster up
	[ "$status" = 0 ] || fail "$seen"
fi
try after 20 vp wait "$job"
expect 3 ""
