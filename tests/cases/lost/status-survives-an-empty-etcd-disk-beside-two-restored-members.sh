# etcd is put back from one snapshot, but the third machine then starts with an empty disk, as when it has been replaced meanwhile.
# "Start the service, whatever has become of the disk." What the snapshot had lasts, and what is confirmed afterwards.
# Control: the third keeps what was restored.
cluster 1
old=$(vp run -d -c 'exit 5')
try before 20 vp wait "$old"
expect 5 ""
store snapshot save /mnt/backup.db
vp cluster down --keep
for n in 1 2 3; do restore_store /mnt/backup.db $n; done
trigger rm -r "$VP_CLUSTER/private/etcd3.data"
up_after vouch_for 1 2

new=$(vp run -d -c 'exit 7')
try before 20 vp wait "$new"
expect 7 ""

# Some day the third member is elected, the first reboots, and the daemon is restarted.
env -C "$VP_CLUSTER/private" etcdctl --endpoints unix://etcd1:2379,unix://etcd2:2379,unix://etcd3:2379 \
	move-leader "$(store member list | grep etcd3: | cut -d, -f1)"
vp cluster kill etcd1
rm /dev/shm/vproc-*-etcd1
vp cluster restart etcd1
try restart 20 vp cluster restart 1
[ "$status" = 0 ] || fail "$seen"
try after 20 vp wait "$old"
expect 5 ""
try after 20 vp wait "$new"
expect 7 ""
