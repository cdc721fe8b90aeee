# A snapshot is restored on one etcd member and the other two start empty, as operations.md allows. That member's machine reboots just after a second
# member has started. It keeps the data, which no other has, and the store returns with it. Control: only its etcd is killed, and started again.
cluster 1
store put /only-record here
store snapshot save /mnt/backup.db
vp cluster down --keep
rm -r "$VP_CLUSTER"/private/etcd?.data
restore_store /mnt/backup.db 1
serve() { start "etcd$1" env -C "$VP_CLUSTER/private" vp cluster etcd "etcd$1.json"; }
has_begun() { read -r name <"/proc/${pid_of[etcd$1]}/comm" && [[ $name = etcd ]]; }
for n in 1 2 3; do serve $n; done
until has_begun 2 || has_begun 3; do :; done
signal KILL etcd1
sleep 1
trigger rm /dev/shm/vproc-*-etcd1* # A reboot empties /dev/shm.
serve 1
has_record() { store --command-timeout 1s get /only-record 2>/dev/null | grep -qx here; }
if ! within 15 has_record; then
	grep -rqa /only-record "$VP_CLUSTER"/private/etcd?.data || fail "etcd has no majority, and the restored data is on no member's disk"
	fail "etcd has no majority: $(grep -h '^vp' etcd?.err | tail -n 1)"
fi
