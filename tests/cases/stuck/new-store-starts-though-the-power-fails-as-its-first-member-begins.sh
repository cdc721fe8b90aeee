# The power fails as a new farm's first etcd member begins, when it has made its log but written no entry. At the next start the store comes up.
# Control: the power fails a moment later, when the log has entries.
cluster 1
vp cluster down --keep
log=$VP_CLUSTER/private/etcd3.data/member/wal/0000000000000000-0000000000000000.wal
serve() { start "etcd$1" env -C "$VP_CLUSTER/private" PATH="${2:-$PATH}" vp cluster etcd "etcd$1.json"; }
has_entries() { grep -qa peerURLs "$log"; }
install -D /dev/stdin slow/etcd <<END
#!/bin/sh
exec sleep 100
END
cut_power() {
	vp cluster found >/dev/null
	for n in 1 2; do serve $n "/mnt/slow:$PATH"; done
	serve 3
	until [ -e "$log" ]; do :; done
	! control || await has_entries
	kill -KILL "${pid_of[etcd3]}" "${pid_of[etcd2]}" "${pid_of[etcd1]}"
	sleep 0.3
	rm -f /dev/shm/vproc-*-etcd*
	control || { ! has_entries && [ ! -e "$VP_CLUSTER/private/etcd2.data/member/wal" ]; }
}
await cut_power
for n in 1 2 3; do serve $n; done
within 12 store --command-timeout 1s endpoint health 2>/dev/null || fail "etcd has no majority: $(grep -h '^vp' etcd3.err | tail -n 1)"
