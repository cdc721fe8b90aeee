# A job ends while the first etcd member is down, and a snapshot is taken. Both other disks are then lost: one gets that snapshot, and one stays empty.
# The first comes back with its stale disk. The store waits, as operations.md says, or has the job. It does not deny it. Control: all three get the snapshot.
cluster 1
vp cluster kill etcd1
job=$(vp run -d -c 'exit 7')
try before 20 vp wait "$job"
expect 7 ""
env -C "$VP_CLUSTER/private" etcdctl --endpoints unix://etcd2:2379 snapshot save /mnt/backup.db
vp cluster down --keep
rm -r "$VP_CLUSTER"/private/etcd$(either '[23]' '?').data
for n in $(either 2 '1 2 3'); do restore_store /mnt/backup.db "$n"; done
try up 30 vp cluster up --timeout 15
if control || [ "$status" = 0 ]; then
	try after 20 vp wait "$job"
	expect 7 ""
fi
