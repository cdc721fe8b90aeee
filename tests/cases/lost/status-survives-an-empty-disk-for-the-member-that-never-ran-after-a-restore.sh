# One snapshot is restored on all three etcd members, as operations.md says. The third machine dies just as the other two start, and they serve without it.
# After a power cut all three start, that one with an empty disk. The statuses last. Control: it has the disk that it had.
cluster 1
job=$(vp run -d -c 'exit 7')
try before 20 vp wait "$job"
expect 7 ""
store snapshot save /mnt/backup.db
vp cluster down --keep
for n in 1 2 3; do restore_store /mnt/backup.db $n; done
ask() { env -C "$VP_CLUSTER/private" etcdctl --endpoints "unix://etcd$1:2379" --command-timeout 1s "${@:2}"; }
has_begun() { read -r name <"/proc/${pid_of[etcd$1]}/comm" && [[ $name = etcd ]]; }
for n in 1 2 3; do start "etcd$n" env -C "$VP_CLUSTER/private" vp cluster etcd "etcd$n.json"; done
first=1
until has_begun $first; do first=$((first % 3 + 1)); done
second=$first
until [ $second != $first ] && has_begun $second; do second=$((second % 3 + 1)); done
third=$((6 - first - second))
signal KILL "etcd$third"
for n in $first $second; do await ask $n put /served $n; done
for n in $first $second; do signal KILL "etcd$n"; done
sleep 1
rm /dev/shm/vproc-*-etcd* # A power cut empties /dev/shm.
trigger rm -r "$VP_CLUSTER/private/etcd$third.data"
up_after vouch_for $first $second

# Some day the third member is elected, the others reboot in turn, and the daemon is restarted.
env -C "$VP_CLUSTER/private" etcdctl --endpoints unix://etcd1:2379,unix://etcd2:2379,unix://etcd3:2379 \
	move-leader "$(store member list | grep "etcd$third:" | cut -d, -f1)"
vp cluster kill 1
for n in $first $second; do
	vp cluster kill "etcd$n"
	rm /dev/shm/vproc-*-"etcd$n"
	vp cluster restart "etcd$n"
done
try restart 20 vp cluster restart 1
[ "$status" = 0 ] || fail "$seen"
try after 10 vp wait "$job"
expect 7 ""
