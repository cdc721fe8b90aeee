# Two of etcd's three disks are lost. The operator restores the third one's database on all, as docs/operations.md says, and the
# statuses are there. Control: no disk is lost.
cluster 1
job=$(vp run -d -c 'exit 7')
try first 20 vp wait "$job"
vp cluster down --keep
if ! control; then
	cp "$VP_CLUSTER/private/etcd2.data/member/snap/db" left.db
	for n in 1 2 3; do restore_store /mnt/left.db "$n" --skip-hash-check; done
fi
try up 30 vp cluster up
[ "$status" = 0 ] || fail "$seen"
try after 20 vp wait "$job"
expect 7 ""
