# A power cut comes while one member is being replaced, and leaves another's disk with wrong bytes in its log and database. The one whole
# disk is not overwritten, so the operator can restore the statuses from it. Control: no disk is damaged.
cluster 1
job=$(vp run -d -c 'exit 7')
try before 20 vp wait "$job"
expect 7 ""
vp cluster kill 1
store put /last-record here
for n in 1 3; do
	env -C "$VP_CLUSTER/private" etcdctl --endpoints "unix://etcd$n:2379" get /last-record
	env -C "$VP_CLUSTER/private" etcdctl --endpoints "unix://etcd$n:2379" defrag # It writes its database out.
done
vp cluster down --keep
jq '."initial-cluster-state" = "existing"' "$VP_CLUSTER/private/etcd2.json" >"$VP_CLUSTER/private/etcd2.data/joining.json"
trigger env LC_ALL=C sed -i 's|/last-record|.last-record|' "$VP_CLUSTER"/private/etcd3.data/member/wal/*.wal
trigger env LC_ALL=C sed -i "s|/vproc/jobs/$job|.vproc/jobs/$job|g" "$VP_CLUSTER/private/etcd3.data/member/snap/db"
try first 30 vp cluster up --timeout 6
if [ "$status" != 0 ]; then
	vp cluster down --keep
	cp "$VP_CLUSTER/private/etcd1.data/member/snap/db" left.db || fail "the whole disk has lost its database"
	rm -r "$VP_CLUSTER"/private/etcd?.data
	vp cluster restore --skip-hash-check left.db
	try up 30 vp cluster up
	[ "$status" = 0 ] || fail "$seen"
fi
try after 20 vp wait "$job"
expect 7 ""
