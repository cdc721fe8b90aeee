# A snapshot is restored on two members, and the third starts empty. Just as the first begins to run, the second loses its disk.
# The store may wait, but no member answers without the snapshot's data. Control: that member keeps its disk, and is vouched for.
cluster 1
store put /saved yes
store snapshot save /mnt/backup
vp cluster down --keep
rm -rf "$VP_CLUSTER"/private/etcd?.data
for n in 2 3; do restore_store /mnt/backup $n; done
serve() { start "etcd$1" env -C "$VP_CLUSTER/private" vp cluster etcd "etcd$1.json"; }
for n in 1 2 3; do serve $n; done
until [ "$(<"/proc/${pid_of[etcd3]}/comm")" = etcd ]; do :; done
kill -KILL "${pid_of[etcd2]}"
sleep 0.3
rm -f /dev/shm/vproc-*-etcd2*
trigger rm -rf "$VP_CLUSTER/private/etcd2.data"
serve 2
! control || vouch_for 2
ask() { env -C "$VP_CLUSTER/private" etcdctl --endpoints unix://etcd2:2379 --dial-timeout 1s --command-timeout 1s get --print-value-only /saved >answer 2>/dev/null; }
if within 12 ask; then [ "$(<answer)" = yes ] || fail "etcd2 answers that the saved key does not exist"; else ! control || fail "etcd is down"; fi
