# One snapshot is restored on all three etcd members, as operations.md says. The machine of the first to start reboots just after
# the second has started. The store returns. Control: only its etcd is killed, and started again.
cluster 1
store put /only-record here
store snapshot save /mnt/backup.db
vp cluster down --keep
for n in 1 2 3; do restore_store /mnt/backup.db $n; done
serve() { start "etcd$1" env -C "$VP_CLUSTER/private" vp cluster etcd "etcd$1.json"; }
has_begun() { read -r name <"/proc/${pid_of[etcd$1]}/comm" && [[ $name = etcd ]]; }
for n in 1 2 3; do serve $n; done
first=1
until has_begun $first; do first=$((first % 3 + 1)); done
n=$first
until [ $n != $first ] && has_begun $n; do n=$((n % 3 + 1)); done
signal KILL "etcd$first"
sleep 1
trigger rm /dev/shm/vproc-*-"etcd$first"* # A reboot empties /dev/shm.
serve $first
has_record() { store --command-timeout 1s get /only-record 2>/dev/null | grep -qx here; }
within 15 has_record || fail "etcd has no majority: $(grep -h '^vp' etcd?.err | tail -n 1)"
