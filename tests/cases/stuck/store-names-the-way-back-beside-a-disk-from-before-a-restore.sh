# A snapshot has been restored on all three etcd members, and the farm has run on. Two of their machines then reboot together, and one comes
# back with its disk from before the restore. The other two disks are whole, so the store returns on one command, which it names.
# Control: its disk is a copy from after the restore.
cluster 1
vp cluster down --keep # The farm has been through a power cut.
vp cluster up
store snapshot save /mnt/backup.db
vp cluster down --keep
trigger cp -a "$VP_CLUSTER/private/etcd3.data" copy
for n in 1 2 3; do restore_store /mnt/backup.db $n; done
serve() { start "etcd$1" env -C "$VP_CLUSTER/private" sh -c "while :; do vp cluster etcd etcd$1.json; sleep 2; done"; }
switch_off() { kill -KILL -- "-${pid_of[etcd$1]}"; sleep 0.5; rm -f /dev/shm/vproc-*-"etcd$1"*; }
takes_a_write() { env -C "$VP_CLUSTER/private" etcdctl --endpoints "unix://etcd$1:2379" --command-timeout 1s put /new "$1" 2>/dev/null; }
for n in 1 2 3; do serve $n; done
for n in 1 2 3; do await takes_a_write $n; done
for n in 1 2 3; do await test ! -e "$VP_CLUSTER/private/etcd$n.data/joining.json"; done
switch_off 3
control && cp -a "$VP_CLUSTER/private/etcd3.data" copy
await takes_a_write 2
switch_off 2
rm -r "$VP_CLUSTER/private/etcd3.data"
cp -a copy "$VP_CLUSTER/private/etcd3.data"
serve 2
serve 3
trigger vouch_as_asked etcd2
within 15 takes_a_write 1 || fail "etcd has no majority, though two disks are whole: $(grep -h '^vp' etcd2.err | tail -n 1)"
