# A snapshot is restored on one member, and the other two start empty. Just as the restored one begins to run, the member that seconds it
# loses its disk. The store may wait, but no member answers without the snapshot's data. Control: that member keeps its disk.
cluster 1
store put /saved yes
store snapshot save /mnt/backup
vp cluster down --keep
rm -rf "$VP_CLUSTER"/private/etcd?.data
restore_store /mnt/backup 2
serve() { start "etcd$1" env -C "$VP_CLUSTER/private" vp cluster etcd "etcd$1.json"; }
for n in 1 2 3; do serve $n; done
until [ "$(<"/proc/${pid_of[etcd2]}/comm")" = etcd ]; do :; done
kill -KILL "${pid_of[etcd3]}"
sleep 0.3
rm -f /dev/shm/vproc-*-etcd3*
trigger rm -rf "$VP_CLUSTER/private/etcd3.data"
serve 3
ask() { env -C "$VP_CLUSTER/private" etcdctl --endpoints unix://etcd3:2379 --dial-timeout 1s --command-timeout 1s get --print-value-only /saved >answer 2>/dev/null; }
if within 12 ask; then [ "$(<answer)" = yes ] || fail "etcd3 answers that the saved key does not exist"; else ! control || fail "etcd is down"; fi
