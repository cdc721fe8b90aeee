# All the members are put back from copies. Two are sound, and the newest took `wal` before `snap` while its member ran. What is confirmed
# afterwards is on every member. Control: that copy took `snap` first.
cluster 1
for n in 1 2; do
	vp cluster kill "etcd$n"
	cp -a "$VP_CLUSTER/private/etcd$n.data" "copy$n"
	vp cluster up
done
mkdir -p copy3/member
for part in $(either 'wal snap' 'snap wal'); do
	for _ in {1..10}; do vp run -c true; done
	env -C "$VP_CLUSTER/private" etcdctl --endpoints unix://etcd3:2379 defrag # It writes its database out.
	vp cluster pause etcd3
	cp -a "$VP_CLUSTER/private/etcd3.data/member/$part" copy3/member
	vp cluster resume etcd3
done
vp cluster down --keep
for n in 1 2 3; do
	rm -r "$VP_CLUSTER/private/etcd$n.data"
	cp -a "copy$n" "$VP_CLUSTER/private/etcd$n.data"
done
may_start=yes up_after restore_copy copy3
job=$(vp run -d -c 'exit 7')
try job 20 vp wait "$job"
expect 7 ""
for n in 1 2 3; do
	try keys 20 env -C "$VP_CLUSTER/private" etcdctl --endpoints "unix://etcd$n:2379" get --keys-only --prefix "/vproc/jobs/$job."
	[[ $output = *"$job"* ]] || fail "etcd$n lacks the job's record: $seen"
done
