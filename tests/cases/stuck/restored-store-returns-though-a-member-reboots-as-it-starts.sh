# One snapshot is restored on all three etcd members, as operations.md says. The machine of the second to start reboots just after
# its etcd has begun. The store returns. Control: only its etcd is killed, and started again.
cluster 1
store snapshot save /mnt/backup.db
vp cluster down --keep
for n in 1 2 3; do restore_store /mnt/backup.db $n; done
serve() { start "etcd$1" env -C "$VP_CLUSTER/private" vp cluster etcd "etcd$1.json"; }
has_begun() { read -r name <"/proc/${pid_of[etcd$1]}/comm" && [[ $name = etcd && -e $VP_CLUSTER/private/etcd$1.data/member/snap/db ]]; }
for n in 1 2 3; do serve $n; done
n=1
until has_begun $n; do n=$((3 - n)); done
signal KILL "etcd$n"
sleep 1
trigger rm /dev/shm/vproc-*-"etcd$n"* # A reboot empties /dev/shm.
serve $n
within 20 store --command-timeout 1s endpoint health 2>/dev/null || fail "etcd has no majority: $(grep -h '^vp' etcd[12].err)"
