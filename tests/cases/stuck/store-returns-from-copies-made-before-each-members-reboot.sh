# On a night of maintenance each etcd machine in turn is shut down, copied and booted. Later all the members are put back from those
# copies, with the daemons stopped, as operations.md says. The farm starts, with what it knew before that night.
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
# As the packaged service does, this starts a member again if it fails.
for n in 1 2 3; do
	start "etcd$n" env -C "$VP_CLUSTER/private" sh -c "while :; do vp cluster etcd etcd$n.json; sleep 2; done"
done
within 40 store endpoint health 2>/dev/null ||
	fail "etcd has no majority after 40 s: $(grep -hoE 'the member has been permanently removed|etcd. cannot tell.*other members' etcd?.err | sort -u | paste -sd';')"
for n in 1 2 3; do kill -KILL -- "-${pid_of[etcd$n]}"; done
sleep 1
try up 30 vp cluster up
[ "$status" = 0 ] || fail "$seen"
try after 20 vp wait "$job"
expect 7 ""
