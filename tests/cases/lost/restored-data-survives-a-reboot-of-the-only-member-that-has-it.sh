# A snapshot is restored on one etcd member, and all three are started, two of them empty. That member's machine reboots as it waits. It keeps the
# data, which no other has, and the store returns with it once the others are restored too. Control: only its guard is killed, and started again.
cluster 1
store put /only-record here
store snapshot save /mnt/backup.db
vp cluster down --keep
rm -r "$VP_CLUSTER"/private/etcd?.data
restore_store /mnt/backup.db 1
serve() { start "etcd$1" env -C "$VP_CLUSTER/private" vp cluster etcd "etcd$1.json"; }
for n in 1 2 3; do serve $n; done
await grep -q waits etcd1.err
signal KILL etcd1
sleep 1
trigger rm /dev/shm/vproc-*-etcd1* # A reboot empties /dev/shm.
serve 1
for n in 2 3; do
	signal KILL "etcd$n"
	await ended "etcd$n"
	restore_store /mnt/backup.db $n
	serve $n
done
has_record() { store --command-timeout 1s get /only-record 2>/dev/null | grep -qx here; }
if ! within 15 has_record; then
	grep -rqa /only-record "$VP_CLUSTER"/private/etcd?.data || fail "etcd has no majority, and the restored data is on no member's disk"
	fail "etcd has no majority: $(grep -h '^vp' etcd?.err | tail -n 1)"
fi
