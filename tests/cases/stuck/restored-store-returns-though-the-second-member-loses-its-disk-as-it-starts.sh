# One snapshot is restored on all three etcd members, as operations.md says. The second to start fails just then, and comes back with an
# empty disk. Two members still have the snapshot, so the store returns on one command, which it names. Control: it comes back with the disk that it had.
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
signal KILL "etcd$n"
sleep 1
rm /dev/shm/vproc-*-"etcd$n"* # A reboot empties /dev/shm.
trigger rm -r "$VP_CLUSTER/private/etcd$n.data"
serve $n
trigger vouch_as_asked "etcd$((6 - first - n))"
has_record() { env -C "$VP_CLUSTER/private" etcdctl --endpoints "unix://etcd$n:2379" --command-timeout 1s get /only-record 2>/dev/null | grep -qx here; }
within 15 has_record || fail "etcd has no majority: $(grep -h '^vp' "etcd$n.err" | tail -n 1)"
