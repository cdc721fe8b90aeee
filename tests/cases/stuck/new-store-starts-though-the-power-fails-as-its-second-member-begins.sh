# The power fails as a new farm's second etcd member begins, when it has made its log but written no entry. At the next start the store comes up.
# Control: the power fails a moment later, when that log has entries.
cluster 1
vp cluster down --keep
log_of() { echo "$VP_CLUSTER/private/etcd$1.data/member/wal/0000000000000000-0000000000000000.wal"; }
serve() { start "etcd$1" env -C "$VP_CLUSTER/private" PATH="${2:-$PATH}" vp cluster etcd "etcd$1.json"; }
has_entries() { grep -qa peerURLs "$(log_of "$1")"; }
log=$(log_of 2)
install -D /dev/stdin slow/etcd <<END
#!/bin/sh
case \$2 in *etcd1.json) exec sleep 100 ;; esac
until grep -qsa peerURLs $(log_of 3); do sleep 0.01; done
exec $(command -v etcd) "\$@"
END
cut_power() {
	vp cluster found >/dev/null
	for n in 1 2; do serve $n "/mnt/slow:$PATH"; done
	serve 3
	until [ -e "$log" ]; do :; done
	! control || await has_entries 2
	kill -KILL "${pid_of[etcd2]}" "${pid_of[etcd3]}" "${pid_of[etcd1]}"
	sleep 0.3
	rm -f /dev/shm/vproc-*-etcd*
	control || { ! has_entries 2 && has_entries 3 && [ ! -e "$(log_of 1)" ]; }
}
await cut_power
for n in 1 2 3; do serve $n; done
within 12 store --command-timeout 1s endpoint health 2>/dev/null || fail "etcd has no majority: $(grep -h '^vp' etcd3.err | tail -n 1)"
