# One snapshot is restored on all three etcd members, as operations.md says. Just as the first of them starts, the service of another
# is restarted. The store returns. Control: none is restarted.
cluster 1
store snapshot save /mnt/backup.db
vp cluster down --keep
for n in 1 2 3; do restore_store /mnt/backup.db $n; done
serve() { start "etcd$1" env -C "$VP_CLUSTER/private" vp cluster etcd "etcd$1.json"; }
for n in 1 2; do serve $n; done
sleep 3
serve 3
until read -r name <"/proc/${pid_of[etcd3]}/comm" && [ "$name" = etcd ]; do :; done
trigger signal TERM etcd1
sleep 1
trigger serve 1
within 20 store --command-timeout 1s endpoint health 2>/dev/null || fail "etcd has no majority: $(grep -h '^vp' etcd1.err)"
