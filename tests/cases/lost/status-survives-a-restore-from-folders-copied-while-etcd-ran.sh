# A nightly backup copies each member's data folder while the farm works, and takes `wal` a moment before `snap`, as tar and cp may.
# All the members are put back from those copies, with the daemons stopped. The copies are refused until one is restored as a snapshot, and what is
# confirmed afterwards lasts. Control: the backup takes `snap` first.
cluster 1
for part in $(either 'wal snap' 'snap wal'); do
	for n in 1 2 3; do
		install -dm700 "copy$n"
		mkdir -p "copy$n/member"
		cp -a "$VP_CLUSTER/private/etcd$n.data/member/$part" "copy$n/member"
		for _ in 1 2 3; do vp run -c true; done
		sleep 0.2
	done
done
vp cluster down --keep
for n in 1 2 3; do
	rm -r "$VP_CLUSTER/private/etcd$n.data"
	cp -a "copy$n" "$VP_CLUSTER/private/etcd$n.data"
done
may_start=yes up_after restore_copy copy3
job=$(vp run -d -c 'exit 7')
try before 20 vp wait "$job"
expect 7 ""

# Some day each of the others is elected, the first reboots, and the daemon is restarted.
for n in 2 3; do
	env -C "$VP_CLUSTER/private" etcdctl --endpoints unix://etcd1:2379,unix://etcd2:2379,unix://etcd3:2379 \
		move-leader "$(store member list | grep etcd$n: | cut -d, -f1)"
	vp cluster kill etcd1
	rm /dev/shm/vproc-*-etcd1
	vp cluster restart etcd1
	try restart 20 vp cluster restart 1
	[ "$status" = 0 ] || fail "$seen"
	try after 20 vp wait "$job"
	expect 7 ""
done
