# On a night of maintenance each etcd machine in turn is shut down, copied and booted. Later all the members are put back from those
# copies, with the daemons stopped. The farm starts, at the latest once the newest is restored as a snapshot, with what it knew before that night.
# Control: only etcd is restarted for each copy, and no machine.
cluster 1
job=$(vp run -d -c 'exit 7')
try before 20 vp wait "$job"
expect 7 ""
for n in 1 2 3; do
	vp cluster kill "etcd$n"
	cp -a "$VP_CLUSTER/private/etcd$n.data" "copy$n"
	trigger rm /dev/shm/vproc-*-"etcd$n" # A reboot empties /dev/shm.
	vp cluster up
done
vp cluster down --keep
for n in 1 2 3; do
	rm -r "$VP_CLUSTER/private/etcd$n.data"
	cp -a "copy$n" "$VP_CLUSTER/private/etcd$n.data"
done
try up 40 vp cluster up --timeout 10
if [ "$status" != 0 ]; then # The copies know each other by IDs that have been removed.
	[ "$status" = 1 ] && grep -q 'etcd. \(still waits\|has stopped\)' up.err || fail "$seen"
	vp cluster down --keep
	restore_copy copy3
	try up 40 vp cluster up
	[ "$status" = 0 ] || fail "$seen"
fi
try after 20 vp wait "$job"
expect 7 ""
