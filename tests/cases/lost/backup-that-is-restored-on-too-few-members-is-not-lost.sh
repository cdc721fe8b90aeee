# All three disks of etcd are lost, and the operator restores a snapshot on one member alone. The farm does not start blank, and the
# others say what they lack. Once they are given the snapshot too, its statuses are there. Control: all three get it at once.
cluster 1
job=$(vp run -d -c 'exit 7')
try first 20 vp wait "$job"
store snapshot save /mnt/backup.db
vp cluster down --keep
rm -r "$VP_CLUSTER"/private/etcd?.data
restore_store /mnt/backup.db 3
if ! control; then
	for n in 1 2 3; do start "etcd$n" env -C "$VP_CLUSTER/private" vp cluster etcd "etcd$n.json"; done
	for n in 1 2; do within 10 grep -q 'empty disk.*vp cluster restore' "etcd$n.err" || fail "etcd$n does not say what it lacks"; done
	within 10 grep -q 'Restore the same file there too' etcd3.err || fail "etcd3 does not say what it waits for"
	for n in 1 2 3; do signal KILL "etcd$n"; done
	for n in 1 2 3; do await ended "etcd$n"; done
fi
for n in 1 2; do restore_store /mnt/backup.db "$n"; done
try up 30 vp cluster up
[ "$status" = 0 ] || fail "$seen"
try after 20 vp wait "$job"
expect 7 ""
